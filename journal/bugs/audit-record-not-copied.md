# audit-record-not-copied: a promotion lost the audit records of confirmed actions

Status: fixed

Found by: a model tester, who compared the audit record after a promotion under load with the commands that had exited with 0.

Symptom: The last two confirmed withdrawals were in the balances, but had no record of their outcome. The statement did not mention it.

Cause: The standby copied audit files every 250 ms, and a confirmation waited only for the log.

Fix: The standby reports its audit files' sizes, and a confirmation waits for its outcome's record too. A waiting action's poll starts the copy at once. Each admin
node has its own copying thread, and a corrupt file no longer stops the copy of the files after it.

Test: `test_confirmed_action_has_its_audit_record_at_the_standby`.

Cost: Two HTTP requests from the standby, on new connections, beside the copy of the log.
