# tools-4: `cluster drain` never succeeded for a gateway with a stream gap

Status: fixed.

Found by: a model tester.

Symptom: The sessions ended, but the command waited for its whole timeout and exited with 1.

Cause: It waited for the state `drained`, which every unhealthy state hides.

Fix: For an unhealthy gateway it waits until `gateway_sessions` is 0.

Test: `test_gateway_with_a_stream_gap_is_drained` in tests/cluster/test_node_control.py. Without the fix the command
times out.

Cost: None.
