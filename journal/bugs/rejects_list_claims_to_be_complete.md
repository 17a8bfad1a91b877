# rejects_list_claims_to_be_complete: `orders rejects` lacks an engine's reject, yet claims to be complete

Status: fixed

Found by: a model tester.

Symptom: An engine outage outlasted a disconnected client's `resume_timeout`. The order export had the order's reject,
and the list had neither it nor a later `complete_after`.

Cause: Only a session records a reject. `AccountTable::apply_response` drops a response for an account that the gateway
has released.

Fix: That function records such a reject in the gateway's `RejectLog`. Like a session, it omits the refusal of a Cancel, a Modify, a barrier or a fence.

Test: `test_engine_reject_after_the_end_of_its_session_is_listed` and `test_refused_cancel_after_the_end_of_its_session_is_not_listed`.

Cost: None. The row has no side, price, quantity, username or client order id, which the response lacks.
