# clock-offset-overflow: SendingTimes a century apart overflowed the FIX adapter's clock offset

Status: fixed.
[Confirmed days](../fix-trading-days.md) have since replaced this fix.

Found by: a model, by reading.

Symptom: Messages that alternated between 2099 and 2000 overflowed a signed integer, and later ones were dated too early.

Cause: Each decrease of SendingTime lowered the previous window's offset, and nothing raised it again.

Fix: No offset falls below that of the current message. So each is the difference of a time from 2000 to 2099, which is
all that the parser accepts, and the adapter's clock. No other expression in the file accumulates, and none exceeds
240 years, of the 292 that fit.

Test: `DayConfirmerTest.TimesCenturiesApartDoNotOverflowTheAgeOfAResend`.

Cost: None.
