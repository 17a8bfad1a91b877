# records-6: a withdrawal was sent to a broken, drained gateway although another was healthy

Status: fixed.

Found by: a model tester of the recorded bugs.

Symptom: with gateway-0 cut off from the account services, a withdrawal for an account without a session never
completed.

Cause: the sequencer always asked the owner or the first gateway with an open channel, and the broken gateway became the
owner by trying.

Fix: a gateway that has no session of the account, and cannot activate it in 1 s (ledgers-6), marks its
refusal. The sequencer then asks the next gateway once, unless the account has changed hands. A retry continues from
there. The mark is in padding, so stored logs replay unchanged.

Test: `test_withdrawal_without_a_session_uses_the_healthy_gateway[0]` in tests/cluster/test_partial_gateway_faults.py.
Without the fix, the command times out.

Cost: if no gateway can load the ledger, the refusal comes 1 s later.
