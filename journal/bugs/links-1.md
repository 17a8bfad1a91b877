# links-1: after a new generation, a FIX logon during a kill lost Trade reports

Status: fixed. The fix of fix-2 had caused it.

Found by: a model tester.

Symptom: A filled order was reported Canceled or Expired with CumQty 0, and a used ClOrdID was executed again.

Cause: The adapter took the generation from the end marker's Epoch, which is absent during a kill, and so stored
generation 0.

Fix: Every fenced end marker has the option AccountEpoch.

Test: `test_logon_during_a_kill_keeps_the_generation_and_the_day`; both cases fail without the fix.

Cost: An end marker is 10 bytes longer.
