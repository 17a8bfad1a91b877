# fix-gateway-clock: a gateway's clock can let an earlier day's FIX resend enter

Status: fixed.

Found by: a model tester, by reading.

Symptom: A resend whose original never arrived enters the next day.

Cause: A gateway that started after the open computed the day's age from its own wall clock and the sequencer's timestamp of the open.
If its clock led by more than the close lasted, a resend from before the close looked younger than the day. A forward step of the
clock of a gateway that had seen the open did the same.

Fix: The sequencer measures the age in log time, and gives it in each login reply. The gateway advances it by its monotonic clock.
See [the trading day](../fix-trading-days.md#the-days-age).

Test: The four tests of `DayAgeTest` fail without the fix, with an age that is 60 s too high.

Cost: A login reply grows by 24 bytes.
