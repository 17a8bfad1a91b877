# fix-sighup: SIGHUP ended the FIX adapter while cancels were pending

Status: fixed.

Found by: a model tester, by reading.

Symptom: The orders stayed open until the login's next Logon.

Cause: Only SIGINT and SIGTERM had a handler.

Fix: SIGHUP stops the adapter as those do, unless it was ignored at the start, as under `nohup`.

Test: `test_signal_stops_the_adapter_once_its_cancels_have_taken_effect`.

Cost: None.
