# withdrawal_applies_after_account_left_firm: A firm's operator withdrew from an account that had left the firm

Status: fixed

Found by: a model tester.

Symptom: A withdrawal that waited for a paused gateway committed after `account set-firm` had returned. It also
outlasted an import, `operator revoke` and `operator reset-token`.

Cause: The requester was authorized only at admission.

Fix: Under rule version 4, a firm assignment or an operator's change invalidates the pending decisions, as a control
does. The admin node's retry is admitted again.

Test: `test_pending_withdrawal_does_not_outlast_its_authority`.

Cost: Any operator's change restarts the pending withdrawals once.
