# credit_move_without_request_id_applies_twice: A credit move without a request id applied at each retry

Status: fixed

Found by: a model tester.

Symptom: POST `firm/move-credit` without `request_id` got 200, so a retry moved the amount again.

Cause: The admin node generated an id for every action but a deposit and a withdrawal.

Fix: It generates none for a credit move either, which is then refused, as documented.

Test: `test_transfer_without_a_request_id_is_refused`.

Cost: A client that omits the id gets 400.
