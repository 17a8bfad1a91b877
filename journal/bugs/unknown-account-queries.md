# unknown-account-queries: the export of an unknown account was empty, with exit code 0

Status: fixed

Found by: a model tester.

Symptom: A mistyped id looked like an account without trades. `account exposure` and `login list --account-id` did the same.

Cause: These queries filtered by the id and never looked it up.

Fix: An empty result is checked against an account service. `audit list` stays as it is, since refused attempts can name any id.

Test: `test_queries_refuse_an_unknown_account` in
tests/cluster/test_partial_results.py.

Cost: An empty result needs an account service.
