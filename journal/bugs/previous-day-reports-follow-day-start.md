# previous-day-reports-follow-day-start: the previous day's reports follow `S`

Status: fixed

Found by: a model tester.

Symptom: An engine's reply to a login's fence arrives after a day roll. After `S`, the client gets the previous day's Accepted, Executed and Canceled, under a number that it may have reused.

Cause: `S` waited only for the orders that the gateway knew, and those of an engine that has yet to restate are unknown.

Fix: `S` also waits for each fence that was sent while the previous day could have open orders. A login into a closed market delays nothing, so an engine that is down at the open stops
no other account of the session. Three cases cannot wait. If a query's answer has forced `S`, or a plain client's order waits for its executions, the session is closed. A moved account's order is not restated.

Test: `LateRestatementTest`.

Cost: The orders of that session's other accounts wait for the late reply too, as they do for a known order's last report.
