# tools-6: a cut-off gateway kept its sessions, because it never asked an added gateway

Status: fixed.

Found by: a model tester.

Symptom: The only gateway that had every group had come from `add-gateway`. The other one lacked an engine and did not
send its clients away.

Cause: The health monitor polled the gateways of the config at its start.

Fix: It takes their number from the transport, which a reload updates.

Test: `test_gateway_is_isolated_if_only_an_added_gateway_has_every_group`; without the fix it times out.

Cost: None known.
