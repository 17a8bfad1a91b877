# K11: a gateway approved orders while it lacked events

Status: closed, an inherent limit; see docs/guarantees.md.

Result: partly fixed; the remainder cannot be fixed.

Found by: the project's records.

Symptom: A held order was approved during a gap that had opened after its arrival. A gateway also approves until it
detects a loss.

Cause: `GapTracker` let an order wait only for the gaps that were known when it arrived, so that overlapping gaps could
not delay it.

Fix: No spend is approved while any gap is open, and overlapping gaps count as one for `gap_timeout`. The remainder is
the time before detection. A gateway whose next datagram was lost has received exactly what it would have received if
there were no next event, so it must decide alike in both cases. To refuse in the first it would have to ask the
sequencer before every order, which the design rules out, and an event could still commit just after the answer. That
time ends with the next datagram, or after `silence_timeout`. No approval in it can overspend: an unseen trade or
withdrawal is still reserved, and the engines refuse an order that an unseen control or kill forbids.

Test: `HoldTest.OrderAlsoWaitsForAGapThatOpensAfterItsArrival`; as
`OrderWaitsForExactlyTheGapsThatWereKnownWhenItArrived` it had expected the approval. The simulator now forbids every
approval during a gap. `HoldTest.KnownBugOrderIsNotRefusedForALostDeposit` shows the remainder, as an expected failure.

Cost: Orders wait for the end of overlapping gaps, and get `stream_gap` if that takes over `gap_timeout`. One run each
of `kestrel bench --fault stream-loss --rate 200000 --duration 5` on a busy machine had no such refusal, and an accept
p99 of 3.3 ms before and 4.1 ms after.
