# market_halt_closes_all_sessions: `market halt` stalled a gateway for seconds, and cancel on disconnect fired

Status: fixed

Found by: a model tester.

Symptom: With 12,000 instruments and 10,000 sessions, the gateway was silent for 2.7 to 6.0 s.

Cause: Each instrument's status visited every session, also those that had not asked for statuses.

Fix: The session table keeps its status subscribers apart. The tester's case now has a silence of 0.04 s, in one run on a busy host. Each subscriber
still gets one report for each instrument.

Test: `test_market_halt_visits_only_the_current_subscribers`.

Cost: One map entry for each subscriber.
