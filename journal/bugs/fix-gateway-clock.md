# fix-gateway-clock: a gateway's clock can let an earlier day's FIX resend enter

Status: open. It was found by reading, and has not been reproduced.

Found by: a model tester.

Symptom: A resend whose original never arrived enters the next day.

Cause: A gateway that started after the open computes the day's age from its own clock and the sequencer's timestamp of the open. If
its clock leads by more than the close lasted, a resend from before the close looks younger than the day.

Fix: Not made. The sequencer must give the day's age, which changes a message. See [the trading day](../fix-trading-days.md).

Test: None.
