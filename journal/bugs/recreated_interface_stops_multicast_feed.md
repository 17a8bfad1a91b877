# The multicast feed stayed silent after its interface was recreated

Status: fixed.

Found by: a model tester.

Symptom: Every replica logged "No such device" until it was restarted.

Cause: `IP_MULTICAST_IF` stores the interface's index, and was set once.

Fix: That error sets it again, and repeats the packet.

Test: `test_multicast_resumes_on_a_recreated_interface`.

Cost: None.
