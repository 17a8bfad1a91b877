# console_audit_panel_breaks_on_argument: one refused request blanked the console's audit panel

Status: fixed

Found by: a model tester.

Symptom: A viewer's request with the reason `{"toString": 1}` left the venue's panel empty and undimmed.

Cause: The page converted recorded JSON to a string, which threw, after it had marked the panel as fresh.

Fix: Arguments that are not strings are shown as JSON. Every panel counts as fresh only once it is rendered.

Test: `test_audit_panel_shows_any_argument_as_text`.

Cost: None.
