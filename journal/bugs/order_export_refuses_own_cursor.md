# order_export_refuses_own_cursor: With 8 engines, an earlier day's order export failed after its first page

Status: fixed.

Found by: a model tester.

Symptom: `orders export --day-number` exited with 1 after 16,384 rows: "cursor: expected 1 to 200 bytes, not 224". A drop copy that had
missed that day was logged out with the same text. With more engines, the current day failed too. 0.4.0 has the bug.

Cause: A cursor has four numbers for each engine, and the parameter had the default limit of every argument. No test exported from more than two engines.

Fix: The limit is the size of the longest cursor of 64 engines. The other texts that the server issues have a fixed size.

Test: `test_export_of_an_earlier_day_continues_at_the_cursor_of_eight_engines`.

Cost: None.
