# fix-13: an overnight upgrade from 0.1.0 forgot the previous day's ClOrdIDs

Status: fixed.

Found by: a model tester.

Symptom: A PossResend of a filled order was entered again.

Cause: The conversion put orders of earlier UTC days on the previous day, and the first logon counted the same roll
again.

Fix: That first roll leaves those rows on the previous day.

Test: `test_overnight_upgrade_keeps_the_previous_days_client_order_ids`. It fails on 22a83c2.

Cost: None known.
