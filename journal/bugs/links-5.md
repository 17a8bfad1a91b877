# links-5: after a lost FIX state directory, a resent mass cancel ran again while an engine was down

Status: fixed.

Found by: a model tester.

Symptom: It canceled an order that had followed it, and that order's resend got `unavailable` while the order was live.

Cause: The wait for the first recovery ended after 5 s, and until that recovery the store cannot show that it is lost or
old.

Fix: Until a connection's first reconciliation, a resent order or mass cancel with an unknown ClOrdID gets
`possible_duplicate`.

Test: `test_resends_are_not_executed_before_the_first_recovery`; it fails without the fix.

Cost: In that state, a mass cancel that was lost in transit is rejected too, and the client must send a new one.
