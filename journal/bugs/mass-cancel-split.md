# mass-cancel-split: orders can execute after a client's Mass Cancel has begun to cancel others

Status: open

Found by: a model tester, who compared the order record with [the guarantees](../../docs/guarantees.md#deadlines-and-controls).

Symptom: A mass cancel should take effect at one log position. A client sent one with its login, for 60,000 orders, while
another account sold into them. The cancels took over 100 log entries and 30 ms, and selected orders executed between them, in
two runs of two. Every order closed, and the reports and balances were exact. A Mass Cancel of an active account, a kill and a
halt allowed no such execution.

Cause: The gateway sends one Cancel for each order that it knows, instead of one request for each engine.
`ReductionScheduler` does so for a Mass Cancel that it holds, as during a login. By its code,
`OrderTracker::start_mass_cancel` also does so at an overloaded engine and around a market open; no test has shown that.

Fix: None. A held Mass Cancel could go to an engine as one request once that engine has restated the account, unless an earlier
held request conflicts with it. The requests to an overloaded engine would need a bound.

Test: `test_mass_cancel_takes_effect_at_one_log_position`, whose case with a pending login is an expected failure.

Cost: None.
