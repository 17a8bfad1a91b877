# drop_copy_names_order_after_takeover: After a takeover on one gateway, an order got the previous session's label

Status: fixed

Found by: a model tester.

Symptom: The drop copy and the order export gave an OUCH client's order the login and ClOrdID of a refused FIX order.

Cause: A gateway kept labels by account and UserRefNum. It cleared them when a login began, but the previous session adds more until the grant.

Fix: A label belongs to its session's `OrderTracker`, and only that tracker's request takes it.

Test: `test_label_of_a_refused_order_names_no_order_of_the_next_session`.

Cost: None: the order path uses the tracker's address only while some label waits.
