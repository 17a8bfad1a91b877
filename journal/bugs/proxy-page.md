# proxy-page: a kill exited with 0 on a proxy's page

Status: fixed

Found by: a model tester.

Symptom: `account kill --json` printed a proxy's sign-in page and exited with 0. The account was not killed.

Cause: Any status 200 counted as the cluster's answer.

Fix: Every response of an admin node has the header `Kestrel-Admin-Node`. Without it, a status below 400 is a failed
attempt with an unknown effect, and the command tries the next node. Checking that the body is JSON was rejected: proxies
answer with JSON too, and an export's body is CSV.

Test: `test_answer_of_a_proxy_is_no_success` in
tests/cluster/test_partial_results.py.

Cost: The commands do not work with an earlier release's admin nodes.
