# console-6: frozen figures looked live

Status: fixed

Found by: a model tester.

Symptom: With the admin nodes paused, figures were dimmed only after 12 s.

Cause: They were dimmed when a request failed, which takes all its timeouts.

Fix: A timer dims a figure once its refresh is 1.5 s overdue.

Test: `test_figures_are_dimmed_while_their_refresh_has_no_answer` in tests/cluster/test_console.py.

Cost: None known.
