# long_client_order_id_loses_trades: An order with a ClOrdID of over 64 characters had no identity in the record

Status: fixed

Found by: a model tester.

Symptom: The drop copy gave it another OrderID, and a rebuild sent none of its Trades.

Cause: The client library drops a label that is too long, and with it the username.

Fix: The adapter labels such a request with the ClOrdID's first 47 characters, `~` and a 64-bit hash. A rebuilt adapter
also looks a ClOrdID up in that form, so the client can cancel and query with the whole one.

Test: `test_session_drop_copy_and_rebuild_agree_on_random_chains`.

Cost: The drop copy, and a rebuild's first reports, have the shortened form.
