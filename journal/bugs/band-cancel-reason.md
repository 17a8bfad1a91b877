# band-cancel-reason: a cancel by a new price band had the reason of a balance reservation

Status: fixed

Found by: a model tester.

Symptom: A band of 80 to 90 canceled a FIX buy at 99 with the Text `reserve_price`, although its balance was ample. OUCH
clients got `K` for both causes.

Cause: The engine reused the reason of a sell that would execute above its reserved price.

Fix: The reason is `D`, and `price_band` in FIX. Log entries of earlier releases still give `K`, so that they replay to the
same output. The checker no longer has to guess the cause of a `K`, and credits it in histories with bands too.

Reading the source of every other cancel and reject reason found one more wrong cause. If the FIX adapter or its client
library completed a cancel on disconnect, the Text was `user`. It is now `system`, as for the gateway's own cancel. A
library's user still gets `U` there, because the library passes on the gateway's answer to its Cancel.

Test: `test_each_unsolicited_cancel_names_its_cause`, `test_new_band_cancels_an_order_that_would_trade_outside_it`,
`test_next_logon_completes_cancel_on_disconnect_while_an_engine_is_down` and `CancelAtTheReservePriceIsCredited`.

Cost: An OUCH client that lists the cancel reasons must add `D`.
