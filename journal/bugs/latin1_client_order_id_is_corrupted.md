# latin1_client_order_id_is_corrupted: The drop copy and the rebuild changed a ClOrdID that was no UTF-8

Status: fixed

Found by: a model tester.

Symptom: Two ClOrdIDs that differed in an ISO 8859-1 letter became one, and neither order could be canceled after a
rebuild. A tab became `?`.

Cause: A JSON row replaces invalid UTF-8, and the reader replaced control characters.

Fix: Such a row also has the bytes, as `label_hex` or `client_order_id_hex`, so stored records read correctly too. The
reader replaces only FIX's delimiter in a label.

Test: `test_session_drop_copy_and_rebuild_agree_on_random_chains`.

Cost: None.
