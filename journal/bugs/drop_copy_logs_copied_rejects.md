# drop_copy_logs_copied_rejects: a drop copy logged other logins' rejects as its own refusals

Status: fixed

Found by: a model tester, who set up a venue from the manual.

Symptom: 1,111 of a drop copy's 1,114 log lines said that an order of its read-only login "was refused". Its count of refusals rose too.

Cause: The session engine logged every report with a reject reason, and the drop copy shares it.

Fix: A report with CopyMsgIndicator is neither logged nor counted.

Test: `test_copy_of_a_reject_is_not_logged_as_a_refusal`.

Cost: None.
