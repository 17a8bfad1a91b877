# console-5: an old confirmation contradicted the current state

Status: fixed

Found by: a model tester.

Symptom: Eleven minutes after a kill and a reinstatement, the page still began with "Kill account 60:
confirmed".

Cause: A status had no time, and stayed until the next action on its page.

Fix: Each status has a time, and a confirmation is removed when the page that showed it is left.

Test: `test_refusal_follows_to_another_page_and_a_shown_confirmation_does_not` in
tests/cluster/test_console.py.

Cost: None known.
