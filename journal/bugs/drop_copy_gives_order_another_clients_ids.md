# drop_copy_gives_order_another_clients_ids: The drop copy gave an OUCH order the names of a FIX replace that was too late

Status: fixed

Found by: a model tester.

Symptom: A refused replace appeared as a live order of another symbol, under the FIX login's OrderID.

Cause: An ignored Replace leaves its UserRefNum free, and any order with that number took its label for 10 s.

Fix: A label belongs to one engine and is used once. It names an order of the same log entry, or one with an adapter's
OUCH ClOrdID. No time is compared.

Test: `test_drop_copy_ignores_the_label_of_an_ignored_replace`.

Cost: None.
