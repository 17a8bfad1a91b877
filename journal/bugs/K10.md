# K10: a reduction overtook a held request and changed its outcome

Status: fixed. risk-14, leads-7, risk-17, leads-3 and leads-6 have the same cause.

Found by: the project's records (K10), and model testers of exposure and of other testers' leads.

Symptom: A held buy executed 1 share instead of 10, because a later Cancel, Modify or Replace had reduced the sell that
it crossed (K10). A later Cancel or Mass Cancel removed the original of a held Replace, so an order that fitted was
refused (risk-14, leads-7). A Modify passed a held Mass Cancel, so an order escaped its Side filter (leads-3). A
replacement survived an earlier Mass Cancel (risk-17). An overtaking Replace took its rate token first, so the held
order got `message_rate_limit` (leads-6).

Cause: Every Cancel, Modify, Mass Cancel and reducing Replace went ahead of the held requests, unconditionally. What
they released could also fund an earlier order.

Fix: A Replace never overtakes: it uses an id and a rate token, and could take a held order's time priority. Reductions
share the hold queue, and go early only if `ConflictIndex` finds no held request that names their order, crosses it or
is a Mass Cancel that may select it. `ReleaseBound` keeps what they release from earlier requests. A Replace is refused
only once no unanswered request can close or fill its original.

Test: `SerialEquivalenceTest` sends the same random requests one at a time and pipelined, and compares every report; 51
of its 60 seeds failed before this group of fixes. `RequestOrderTest` has a case for each symptom, and
`HoldTest.NoReplaceOvertakesAHeldOrder`.

Cost: A conflicting reduction waits for the held request, normally a round trip; orders-1 has the limit in an outage. An
account at its limit funds a Replace from an earlier one only after a round trip. In `AtLimitTest` (simulated; 120,000
requests a second for 200 ms, 300 us a round trip) the longest answer time stays within 3 ms for Cancel and Enter, and
rises from under 3 or 10 ms to between 20 and 160 ms for the shapes with Replaces. That test's limits were 3 ms (10 ms
for `reprices`), and are now 70 ms for `mixed`, 45 for `mostly_replaces`, 40 for `small_book`, 170 for `large_book` and
30 for the other three. This is a cost, not an equal replacement. At that rate the backlog of `mixed` and `large_book`
grows with the duration: a model tester measured 77 and 296 ms with three times the load. Only the pause of the session
(K20), which that test ignores, bounds it.
