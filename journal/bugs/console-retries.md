# console-retries: the console sent withdrawals that nobody had confirmed, and listed actions out of order

Status: fixed

Found by: a model tester.

| Symptom | Cause | Fix |
|---|---|---|
| A double click on Withdraw withdrew the last refused amount | The form was refilled, and the second click confirmed it | A second click never confirms, and a refilled form cannot be confirmed for 1 s |
| A withdrawal applied after its retries were "stopped" | Signing out only hid its status, and the loop took the next token | It aborts the loop and its requests. The status stays, as an unknown outcome |
| A deposit was listed above a later kill | A row had the position of its last attempt | It has that of the attempt that decided it |

Test: `test_double_click_does_not_confirm_a_refilled_form`, `test_sign_out_stops_the_retries_and_keeps_their_status` and
`test_late_repeat_does_not_move_an_action_above_a_later_one` in tests/cluster/test_console.py.
