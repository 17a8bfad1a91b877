# abandoned-takeover: a delayed takeover that its client has abandoned takes the account from a later client

Status: open

Found by: a model tester.

Symptom: The later client stops, although the delayed login's number is below one that the same run has used since. No answer is wrong.

Cause: The sequencer keeps only an account's last login, so another client's login makes it forget the higher number.

Fix: None yet. A few recent runs for each account would bound the record.

Test: `test_delayed_takeover_with_a_lower_number_leaves_a_later_client_its_account`, an expected failure.

Cost: None.
