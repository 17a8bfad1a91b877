# mass-cancel-split: orders can execute after a client's Mass Cancel has begun to cancel others

Status: fixed. Release 0.3.1 has it.

Found by: a model tester, who compared the order record with [the guarantees](../../docs/guarantees.md#deadlines-and-controls).

Symptom: A mass cancel should take effect at one log position. A client sent one with its login, for 60,000 orders, while
another account sold into them. The cancels took over 100 log entries and 30 ms, and selected orders executed between them, in
two runs of two. Every order closed, and the reports and balances were exact. A Mass Cancel of an active account, a kill and a
halt allowed no such execution.

Cause: The gateway sent one Cancel for each order that it knew, instead of one request for each engine: when the Mass Cancel was
held (a login, a gap, earlier held requests), at an overloaded engine, behind merged reductions, and around a market open.

Fix: That mechanism is deleted. In those cases `OrderTracker::cancel_known_orders` sends one request to each engine, and only
if it cancels an order that no earlier request does, which bounds the backlog as before. The request has order id 0, so no
engine takes a resend for applied elsewhere, and no id of the wrong day is used. A held Mass Cancel goes ahead at an engine only
if no earlier held request conflicts with it there or adds an order that it selects. `X` now follows these requests' answers.
A second request in its turn, for held orders only, was rejected: such an order could execute after the first had canceled others.

Test: `AtomicMassCancelTest`, `test_mass_cancel_takes_effect_at_one_log_position`, and the simulator's rule that no Cancel lacks
a client's request, with the mutant `split_mass_cancel`.

Cost: A Mass Cancel waits at an engine for the held orders that it selects there, as a Cancel does
(cancel-behind-replace): one round trip normally, 50 ms in a gap, and at most the stall timeout if another engine is down.
The client libraries' `cancel_orders` still sends Cancels while an account is not ready, as docs/clients.md says.
