# rolls-4: repeating a silent FIX client's reports blocked every other session

Status: fixed

Found by: a model tester.

Symptom: A client read 100,000 Trades, disconnected without a message, and logged on with a reset. Another login's order
waited 2.8 s.

Cause: The fix of [resends-2](resends-2.md) led any number of reports into a loop that had no slice limit and ignored
the output's size.

Fix: A round repeats up to 512 reports, before any new one. Each keeps its position in the stored queue, so that another
disconnect does not reorder them. The longest wait in the same case was 0.4 s.

Test: `test_repeated_reports_wait_for_the_reader_and_keep_their_order` fails without the fix.

Cost: None.
