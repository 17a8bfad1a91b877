# A firm's refused raise of its own limit stopped all trading during a large import

Status: fixed. A control that the firm may issue still stops all trading while it waits; see [import_blocks_kill](import_blocks_kill.md).

Found by: a model tester.

Symptom: `firm set-limit` exited with 1, and other firms' orders got `stream_gap` for 1.6 to 2.1 s.

Cause: Each control of a firm was announced as its suspension, which the firm may issue.

Fix: The announcement has the requested limit, so the sequencer checks it as it does the request.

Test: `test_only_a_permitted_control_is_urgent`.

Cost: None.
