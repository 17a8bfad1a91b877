# cancel_label_with_mass_cancel: the drop copy lacked a cancel's ClOrdID if a mass cancel followed it during a recovery

Status: fixed

Found by: a model tester.

Symptom: After a Logon while the order's engine was down, the session had Canceled with the cancel's ClOrdID, and the drop copy with the order's.

Cause: The library's deferred mass cancel sends a Cancel at each restatement. The adapter labeled it only if the library had known the order before.

Fix: While a mass cancel is deferred, the adapter labels each restated order that has a stored cancel.

Test: `test_cancel_before_a_deferred_mass_cancel_keeps_its_label`.

Cost: One indexed query for each order of such a restatement.
