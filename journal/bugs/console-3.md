# console-3: pending kills stalled further kills, and the overview said that no account was killed

Status: fixed

Found by: a model tester.

Symptom: With one engine down, the eighth to tenth kill of one tab took up to 3.9 s, and the overview showed
old content, undimmed.

Cause: Each pending action held a connection to every admin node, and a browser allows six for a host.

Fix: At most two attempts are open. A new action aborts the oldest, which its node still completes, and
retries take turns. Old content is dimmed as in console-6.

Test: `test_unconfirmed_kills_leave_connections_for_further_requests` in tests/cluster/test_console.py.

Cost: With more than two pending actions, a confirmation can appear some seconds later.
