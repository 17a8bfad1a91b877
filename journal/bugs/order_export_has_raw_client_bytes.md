# order_export_has_raw_client_bytes: a ClOrdID put invalid UTF-8 and control bytes into the CSV order export

Status: fixed

Found by: a model tester.

Symptom: One order made the day's file invalid UTF-8, and could erase lines of a terminal.

Cause: `escape_csv_cell` handled only quotes, delimiters and formula prefixes.

Fix: It writes `\xHH` for each such byte, and for a backslash before an `x`, so that two ids never get the same cell. Escaping every backslash or
every byte above 127 would have changed valid ids.

Test: `test_order_export_escapes_control_characters_and_invalid_utf_8`.

Cost: Such cells differ from those that 0.4.0 exported.
