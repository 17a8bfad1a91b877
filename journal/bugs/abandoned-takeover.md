# abandoned-takeover: a delayed takeover that its client has abandoned takes the account from a later client

Status: fixed under rule version 4, for an account's four previous runs whose client has logged in again. The rest is an inherent limit.

Found by: a model tester.

Symptom: The later client stops, although the delayed login's number is below one that the same run has used since. No answer is wrong.

Cause: The sequencer keeps only an account's last login, so another client's login makes it forget the higher number.

Fix: Under rule version 4, `EarlierRuns` keeps the highest number of each account's four previous runs. A run that never passed number 1 has no
earlier login, and takes no entry.

Test: `test_delayed_takeover_with_a_lower_number_leaves_a_later_client_its_account`. The simulator's checker requires the refusal, and its fixed seeds reach it.

Cost: 68 bytes in the sequencer's checkpoint for an account that has such a run. A login that is delayed past five later clients, four of which
failed over, still counts as a new takeover. So does one whose client never had the account by a later login: nothing tells it from a slow takeover.

The audit's rule `login_is_refused_only_with_cause` still knew only the last holder, and a model tester's run reported the new refusal as a violation.
It now accepts a higher number of the same run in any earlier login that may have had the account.
