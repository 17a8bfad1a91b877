# K24: a holder of the admin token could recover a login's password

Status: fixed

Found by: a model tester.

Symptom: `audit list` showed the request id of `login create`, and a repeat with that id printed the password.

Cause: A repeat has to return the password, so the id is a secret, but it was recorded.

Fix: The audit record has only the hash of such an id, and `audit list --request-id` searches by that. The ids
that earlier releases recorded stay in their files, so the repeat of such an action has its outcome but no password.

A chosen id such as `ticket-1` could still be guessed, also offline against its hash. A guess equals a retry in every
authenticated byte, so the two commands now refuse an id without a UUID or 32 hexadecimal digits. The sequencer stores
that refusal, so an id that an earlier release applied keeps its outcome, without the password. No check can show that
the digits are random.

Test: `test_audit_record_does_not_reveal_the_id_that_returns_a_password` in tests/cluster/test_request_ids.py;
on 22a83c2 the id was listed. `test_stored_request_id_returns_its_outcome_but_no_password` in
tests/cluster/test_stored_data.py fails without the second part. `test_guessable_request_id_sets_no_password` fails on
452669b.

Cost: `request_id` is null in those rows, so only the original caller can repeat them. A password whose reply was
lost just before the upgrade has to be reset. A provisioning job with ids such as `ticket-1` must add a UUID.
