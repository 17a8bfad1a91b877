# markers-1: step 6 of a new generation opened trading before it repeated lost withdrawals and controls

Status: fixed

Found by: a model tester.

Symptom: Orders were accepted against a withdrawn balance, a disabled login, a restriction, a halt and a limit. The
repeated withdrawal then got `insufficient_balance` as its final outcome.

Cause: The runbook started the gateways when only the kills had been repeated.

Fix: Every row but the withdrawals is repeated before a gateway starts. A withdrawal needs a gateway, so its account is
killed first and reinstated afterwards.

Test: tests/cluster/test_lost_actions.py follows the steps, and sends orders as soon as the gateways run. It fails
without the kills of step 6.4, or if the controls are repeated after step 6.5. It does not read the runbook.

Cost: Trading resumes later. An account with a lost withdrawal gets one more kill and reinstatement.
