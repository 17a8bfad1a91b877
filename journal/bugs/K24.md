# K24: a holder of the admin token could recover a login's password

Status: partly fixed

Found by: a model tester.

Symptom: `audit list` showed the request id of `login create`, and a repeat with that id printed the password.

Cause: A repeat has to return the password, so the id is a secret, but it was recorded.

Fix: The audit record has only the hash of such an id, and `audit list --request-id` searches by that. The ids
that earlier releases recorded stay in their files, so the repeat of such an action has its outcome but no password.

Open: A token holder who guesses an id that the caller chose gets the password. That request equals a retry in every
authenticated byte, so withholding the password would withhold it from the retry after a lost reply. Refusing all chosen
ids would stop provisioning jobs, and gain little: the same token can reset any password, and the guess is audited as a
`duplicate` with its address. The ids that the command and the console generate have 128 random bits.

Test: `test_audit_record_does_not_reveal_the_id_that_returns_a_password` in tests/cluster/test_request_ids.py;
on 22a83c2 the id was listed. `test_stored_request_id_returns_its_outcome_but_no_password` in
tests/cluster/test_stored_data.py fails without the second part. `test_guessed_request_id_does_not_return_a_password` is
expected to fail.

Cost: `request_id` is null in those rows, so only the original caller can repeat them. A password whose reply was
lost just before the upgrade has to be reset.
