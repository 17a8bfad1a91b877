# status-after-gateway-restart: a restarted gateway reported halted instruments as trading

Status: fixed

Found by: a model tester.

Symptom: After a gateway's restart, its OUCH and FIX clients were told that each halted, closed or called instrument was trading,
and got no notice when it did resume. Orders were still checked correctly.

Cause: The status board followed events only, and a gateway's first join loads the reference data without any.

Fix: The board reads every status from the reference data whenever a session asks for the list.

Test: `test_restarted_gateway_reports_the_earlier_statuses` in tests/cluster/test_auctions.py.
