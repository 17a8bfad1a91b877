# desk-16: a broken link that stopped every login at a gateway was not reported

Status: fixed

Found by: a model tester.

Symptom: A gateway that heard no account service refused all orders of new logins, while `cluster status`
showed no fault.

Cause: Only channels and replication had link metrics.

Fix: A gateway probes each account service once a second, and sets `snapshot_link_down` after three unanswered
probes. `cluster status` and the alerts read it like the other link gauges. See also ledgers-1 and ledgers-4.

Test: `test_status_names_a_gateway_that_hears_no_account_service` in tests/cluster/test_broken_links.py.

Cost: One round trip a second from each gateway to each account service.
