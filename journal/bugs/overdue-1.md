# overdue-1: a FIX Logon with a long replay canceled the orders that another login had taken

Status: partly fixed. A delay of 500 ms after a restated order and before the first restated execution, or before the end
marker if there is none, still looks like an engine that is down. The fix of [heartbeats-1](heartbeats-1.md) had caused it.

Found by: a model tester.

Symptom: An OUCH login took the account from a hung adapter, whose login had cancel on disconnect. With every node up, the
next Logon replayed 200,000 executions, and the adapter canceled the order.

Cause: The end marker's timeout started at the first restated order, and ran during the replay.

Fix: Each restated order restarts the timeout. A restated execution stops it, because the replay follows every engine's
fence reply. The remainder needs PriorEpoch before the marker, which changes the protocol and was not tried.

Test: `test_slow_replay_spares_the_orders_of_an_unseen_takeover[E]` fails without the fix. Its case `[A]` shows the
remainder, as an expected failure.

Cost: The adapter's cancel on disconnect waits for the end of a replay, and the orders can execute meanwhile.
