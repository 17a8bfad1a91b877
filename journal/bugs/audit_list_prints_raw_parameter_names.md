# audit_list_prints_raw_parameter_names: any operator could add rows and terminal control sequences to `audit list`

Status: fixed

Found by: a model tester.

Symptom: A refused request's parameter name, with newlines and escape sequences, appeared as a row of its own.

Cause: The text output escaped values, but not keys.

Fix: Keys of tables, sections and fields pass through the values' escape.

Test: `test_audit_list_escapes_the_parameter_names_of_a_refused_request`.

Cost: None.
