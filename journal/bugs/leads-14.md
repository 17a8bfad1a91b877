# leads-14: a FIX order of the previous day entered the new one, and one of the new day was rejected as stale

Status: fixed, with leads-15 and leads-16, from the first day roll after the upgrade. Earlier releases did not record a
day's start time.

Found by: a model tester.

Symptom: An order that waited in the adapter during a roll got New, as did a retransmitted PossResend from before it. An
order stored by the initiator after the roll, but before the day's first logon, got reason 8.

Cause: Only resends were checked, by one timestamp, against the time at which the adapter learned of the day.

Fix: Each request's arrival time is checked too, and TransactTime with PossResend. The gateway reports when it saw the
day start (DayStartTime). A gateway that starts later takes the time from the market open event, where the sequencer
records it, or from the genesis of a new generation.

Test: `test_order_that_waits_behind_a_gap_does_not_enter_the_next_day` and
`test_requests_resent_from_before_a_roll_are_rejected`. They fail on 22a83c2.
`test_order_of_today_is_not_stale_after_the_gateways_restart` fails without the recorded time.

Cost: A new generation can have a genesis of version 6, which 0.2.0 cannot read.
