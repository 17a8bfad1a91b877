# stale-order-same-day: A FIX order of the current day got `stale_order`

Status: fixed, except within one round trip of the open, and on a login's first day after a close that is shorter than 120 s or that its gateway has not seen

Found by: a model tester.

Symptom: About 2,500 orders of the recorded clients were rejected on their own day, nearly all within 5 s of an open.

Cause: A request that precedes its client's confirmation of the day was dated by timestamps that may be 120 s off, or not at all.

Fix: Such a request waits for the answer to a TestRequest, which bounds the offset of the client's clock. It is of today if it was first sent after the open by that bound.
A first version used only that bound, and `test_order_that_waits_in_the_socket_does_not_enter_the_next_day` showed that a backward step then admits an order of yesterday. So the
offset of the login's previous day applies too, and without one the option CloseDuration: after a close of 120 s, no permitted offset moves an order of yesterday past the open.

After a shorter close, no fix is possible. Let a clock be s ahead when it sends a Logon and an order x before the open, and step back before the Heartbeat. If both wait for at least s,
the adapter gets the same bytes at the same times as from an accurate clock that sent them s - x after the open. It must refuse the first, so it refuses both.

Test: `test_order_of_today_that_precedes_the_logon_answer_is_accepted`, `test_resent_order_from_shortly_after_the_open_is_accepted` with QuickFIX, and
`DayConfirmerTest.LaterTestAnswerDatesAnUnconfirmedRequestDespiteAnOffsetOrAStep`. For the first day: `LongCloseDatesAnOrderBehindTheLoginsFirstLogon` and
`DayAgeTest.CloseDurationCountsFromWhenTheGatewaySawTheMarketClosed`. `DayConfirmerTest.KnownBugOrderOfTodayBehindItsLogonIsNotStale` shows the short close.

Cost: Requests behind it, also cancels, wait for one round trip, or for 2 s if the client does not answer. Two opposite steps of the client's clock, each longer than the close, could now admit a delayed order.
