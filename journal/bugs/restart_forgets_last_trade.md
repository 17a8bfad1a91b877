# After a restart, `market prices` had no last trade

Status: fixed.

Found by: a model tester.

Symptom: `last` was null, and `market depth` had no trades, for an instrument whose trades preceded the engine's checkpoint.

Cause: A replica's feed starts its book from an image of the resting orders, which has no trades.

Fix: The feed's maintenance thread replays the session's archive into a second book, and swaps the two when it has caught up. That also covers an installed checkpoint and a dropped backlog.
An admin node prefers a replica that is not replaying, and waits 0.5 s for one.

Rejected: the engine's own last price has no quantity, and no earlier trade to return to after a break.

Test: `test_restart_keeps_the_recent_trades`.

Cost: A second book during the replay, which pauses 2 ms after each 16,384 messages. If all three replicas are still replaying, or none has the session's first message, the earlier trades are absent as before.
