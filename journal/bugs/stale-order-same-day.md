# stale-order-same-day: A FIX order of the current day got `stale_order`

Status: fixed, except on a login's first day and within one round trip of the open

Found by: a model tester.

Symptom: About 2,500 orders of the recorded clients were rejected on their own day, nearly all within 5 s of an open.

Cause: A request that precedes its client's confirmation of the day was dated by timestamps that may be 120 s off, or not at all.

Fix: Such a request waits for the answer to a TestRequest, which bounds the offset of the client's clock. It is of today if it was first sent after the open by that bound.
A first version used only that bound, and `test_order_that_waits_in_the_socket_does_not_enter_the_next_day` showed that a backward step then admits an order of yesterday. So the
offset of the login's previous day applies too, and without one the request stays stale.

Test: `test_order_of_today_that_precedes_the_logon_answer_is_accepted`, `test_resent_order_from_shortly_after_the_open_is_accepted` with QuickFIX, and
`DayConfirmerTest.LaterTestAnswerDatesAnUnconfirmedRequestDespiteAnOffsetOrAStep`. `DayConfirmerTest.KnownBugOrderOfTodayBehindItsLogonIsNotStale` shows the first day.

Cost: Requests behind it, also cancels, wait for one round trip, or for 2 s if the client does not answer. Two opposite steps of the client's clock, each longer than the close, could now admit a delayed order.
