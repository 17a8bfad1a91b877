# late-issue-time: a reinstatement that read the clock late undid a later kill

Status: fixed

Found by: a model tester.

Symptom: `account reinstate` exited with 0 and undid a later kill if each request on the way to the sequencer took 1.5 s. An action of
the console also undid a later one if the monotonic clock stood still, as it does while a computer is suspended.

Cause: The third slow reading of the sequencer's clock was accepted, however late. An action's age came from the monotonic clock alone.

Fix: An issue time is [an interval](../action-order.md). An age is the larger of the monotonic and the wall clock's.

Test: tests/cluster/test_issue_time.py, and `test_late_reading_of_the_issue_time_does_not_undo_a_later_limit` in
tests/cluster/test_console.py.
