# K24: a holder of the admin token could recover a login's password

Status: partly fixed

Found by: a model tester.

Symptom: `audit list` showed the request id of `login create`, and a repeat with that id printed the password.

Cause: A repeat has to return the password, so the id is a secret, but it was recorded.

Fix: The audit record has only the hash of such an id, and `audit list --request-id` searches by that. An id
that the caller chose can still be guessed, and ids that earlier releases recorded stay in their files; a new
`admin_token` makes those useless.

Test: `test_audit_record_does_not_reveal_the_id_that_returns_a_password` in tests/cluster/test_request_ids.py;
on 22a83c2 the id was listed.

Cost: `request_id` is null in those rows, so only the original caller can repeat them.
