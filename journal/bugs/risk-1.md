# risk-1: a sell or a Replace that fitted was canceled with `K` or refused

Status: fixed. risk-12 has the same cause.

Found by: a model tester of exposure, fencing and matching.

Symptom: A sell that directly followed a Cancel was canceled with `K`. A Replace that directly followed its sell got
`replace_not_allowed`.

Cause: A reservation that exceeded the available balance was truncated and sent at once, although unanswered requests
were about to release more.

Fix: `Reservation` says whether it is truncated. Such a request waits while an earlier one may release anything.

Test: `RequestOrderTest.SellReservesWhatAnEarlierCancelReleases` and `ReplaceReservesTheSurplusOfItsUnansweredOriginal`,
which got those two answers without the fix. `SerialEquivalenceTest` sends the same random requests one at a time and
pipelined, and compares every report; 51 of its 60 seeds failed before this group of fixes.

Cost: A sell that the balance does not cover at the upper band waits for the account's unanswered orders at every
engine, unless that engine is stalled (see orders-5).
