# console-2: "End day 2" ended day 3, and reported that it had ended day 2

Status: fixed

Found by: a model tester.

Symptom: A dialog that stayed open while another operator rolled the day ended the next day.

Cause: The request had no day number.

Fix: The console sends `day_number`, which the sequencer checks.

Test: `test_dialog_does_not_end_a_later_day_than_it_names` in tests/cluster/test_console.py.

Cost: None known.
