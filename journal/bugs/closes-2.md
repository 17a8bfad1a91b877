# closes-2: a FIX backlog crossed a day roll if the adapter and its gateway paused together

Status: fixed

Found by: a model tester.

Symptom: Of 2,000 orders sent before the roll, 579 and 1,224 went live on the next day; 1,335 and 1,778 at 452669b.

Cause: The adapter forwarded the backlog until it read the roll, and the gateway accepted what arrived after it had
drained the connection. The rest passed because DayStartTime followed the pause, so that the rule of versions-1 ignored
SendingTime.

Fix: No check in the adapter can cover a roll that it has yet to read. So its Enter Order has the option TradingDay, and
the gateway rejects it on any other day. A Replace or Mass Cancel in transit can only name orders that have expired or
are rejected. The rule of [versions-3](versions-3.md) rejects the rest of the backlog. DayStartTime stays the gateway's
time: the sequencer's would add a third clock.

Test: `test_backlog_of_a_pause_with_the_gateway_does_not_enter_the_next_day` fails without the fix.
`OrderForAnotherTradingDayIsRejectedAndUsesUpNoOrderId` covers the option.

Cost: 6 bytes per FIX order, and one branch per order at the gateway. A new day's order gets `market_closed` until the
adapter has read System Event `S`. A gateway up to 0.2.0 is not sent the option.
