# overdue-1: a FIX Logon with a long replay canceled the orders that another login had taken

Status: fixed. The fix of [heartbeats-1](heartbeats-1.md) had caused it.

Found by: a model tester.

Symptom: An OUCH login took the account from a hung adapter, whose login had cancel on disconnect. With every node up, the
next Logon replayed 200,000 executions, and the adapter canceled the order.

Cause: Only the end marker showed that another client had intervened, and it waits for every engine. So after 500 ms
without it, the adapter canceled the restated orders unless a gateway had reported a takeover.

Fix: The grant has PriorEpoch, and precedes every restated order. The adapter cancels each stored order as it is restated,
unless PriorEpoch is above its stored epoch. It stores each grant's epoch at once: a session without an end marker has
cancel on disconnect too, also for the orders that it took from another client.

Failed attempt: 0.3.1 stopped the timeout during a replay. A delay before the replay still looked like an engine that is
down, and the orders could execute during the replay.

Test: `test_slow_replay_spares_the_orders_of_an_unseen_takeover[A]` and
`test_cancel_on_disconnect_covers_a_logon_without_an_end_marker` fail without the fix.
`CancelOnDisconnectIsCompletedUnlessAnotherClientHasIntervened` covers the rule.

Cost: None.
