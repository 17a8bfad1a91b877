# position_limit_of_closed_account: A closed account took a position limit

Status: fixed

Found by: a model tester.

Symptom: `account set-position-limit` exited with 0.

Cause: Its event has no account in the header, so the common check did not see it.

Fix: Under rule version 4, it gets `account_closed`.

Test: `test_closed_account_takes_no_position_limit`.

Cost: None.
