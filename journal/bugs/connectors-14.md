# connectors-14: a resume that closed the older connection skipped cancel on disconnect

Status: fixed.

Found by: a model tester.

Symptom: A client resumed before the gateway had noticed its broken connection, and its orders stayed open.

Cause: The resume detached the older connection without telling the session.

Fix: It counts as a disconnect.

Test: `LoginTest.ResumeThatClosesTheOlderConnectionCancelsOnDisconnect`; without the fix no order is canceled.

Cost: None known.
