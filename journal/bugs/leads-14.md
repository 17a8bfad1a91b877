# leads-14: a FIX order of the previous day entered the new one, and one of the new day was rejected as stale

Status: fixed. leads-15 and leads-16 are the other two cases.

Found by: a model tester.

Symptom: An order that waited in the adapter during a roll got New, as did a retransmitted PossResend from before it. An
order stored by the initiator after the roll, but before the day's first logon, got reason 8.

Cause: Only resends were checked, by one timestamp, against the time at which the adapter learned of the day.

Fix: Each request's arrival time is checked too, and TransactTime with PossResend. The gateway reports when it saw the
day start (DayStartTime).

Test: `test_order_that_waits_behind_a_gap_does_not_enter_the_next_day` and
`test_requests_resent_from_before_a_roll_are_rejected`. They fail on 22a83c2.

Cost: A gateway that started after the roll does not know its time. The bound is then the time of the day's first FIX
connection, so an order stored before that is still rejected.
