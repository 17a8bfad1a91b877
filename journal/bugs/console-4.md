# console-4: a refusal was not shown after a change of account

Status: fixed

Found by: a model tester.

Symptom: A withdrawal that was refused after the operator had opened another account left no notice.

Cause: A status was shown only on the page that had started the action.

Fix: A failure is shown on every page until the next action.

Test: `test_refusal_follows_to_another_page_and_a_shown_confirmation_does_not` in
tests/cluster/test_console.py.

Cost: None known.
