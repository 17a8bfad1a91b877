# K15: a repeated day roll granted the day's credit again

Status: partly fixed

Found by: a model tester.

Symptom: A second run of `day end` and `day start` rolled another day and reset `filled`.

Cause: The requests did not say which day they meant.

Fix: Both take `--day-number`, which the sequencer checks, and which the console always passes.

Open: Without it or a fixed request id, a rerun still rolls another day. It is the same request in the same state as the
next roll, so any rule that refuses one refuses the other. Three such rules were weighed, and none was built:

- Requiring `--day-number` stops every existing job at the first close after the upgrade. A job that takes the number
  from `day show` then reruns as before.
- One start for each UTC date lets the rerun close the market and then not open it. It also refuses a valid start of a
  market that opens at about midnight UTC.
- A minimum length of a day refuses an emergency close, and every rehearsal that rolls twice, such as the reproductions
  of desk-14 and stream-4. A rerun after that time passes.

Test: `test_repeated_roll_with_day_numbers_is_refused` in tests/cluster/test_request_ids.py.
`test_repeated_roll_without_day_numbers_is_refused` is expected to fail.

Cost: One byte of padding in `AdminRequest`.
