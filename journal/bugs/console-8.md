# console-8: smaller faults of the console

Status: fixed

Found by: a model tester.

Symptom: A double click opened and closed a dialog. Signing out failed if the serving node was down.
"1,000.50" was refused, and a refusal cleared the form. Instruments showed "trading" in a closed market.

Cause: The second click hit the Back button, signing out reloaded the page, and the form and the instrument
table did not consider these cases.

Fix: Back ignores a second click, signing out clears the page in place, unambiguous grouping is removed, a
refused form is filled in again, and instruments show the phase.

Test: `test_sign_out_works_without_the_node_that_served_the_page` in tests/cluster/test_console.py, and the
tests of console-2 and console-4.

Cost: None known.
