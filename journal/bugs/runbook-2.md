# runbook-2: step 6 of a new generation lost a confirmed kill

Status: fixed

Found by: a model tester.

Symptom: An account stayed active if (a) its creation was lost too, (b) 100 attempts followed the kill, or (c) the
kill's only confirmed row was `duplicate`.

Cause: (a) The kill was repeated before the creation, and `unknown_account` became its request id's outcome. (b) `audit
list` stopped at its default limit without a sign. (c) See restores-5.

Fix: `audit list` returns `truncated` and prints a warning. The early kills use new request ids, an account is killed
again after its creation, and gateways start only after the early kills.

Test: `test_list_says_whether_its_limit_omits_rows` in tests/cluster/test_audit_record.py fails without the fix.
tests/cluster/test_lost_actions.py follows the steps, which markers-1 changed again, for (a); (c) has no test.

Cost: One more record is read for each list.
