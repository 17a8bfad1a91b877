# history-5: a withdrawal ended a live session with End of Session

Status: fixed.

Found by: a model tester of client histories.

Symptom: Nobody else had logged in, but the client was told so, and both libraries stop for good on that. Its orders
stayed open without a session.

Cause: Once the owner's channel to the sequencer has closed, another gateway takes the account for a withdrawal. The
owner could not tell that grant from a login's.

Fix: The grant's stream event says whether it is for a withdrawal. The session is then closed without End of Session, so
the client logs in again and recovers. If the gateway learns of the loss in another way, it does the same within
`login_timeout` of a reset of its sequencer channel, or in a stream gap that began by then. A model tester found that
any earlier reset had counted in a gap, so a library took its account back from a later login. Only a reset after the
session's login counts now (`TakeoverTest.MoveInAGapAfterAnEarlierChannelResetGetsEndOfSession`).

Test: `WithdrawalTest.ThatTakesTheAccountOfALiveSessionClosesItWithoutEndOfSession`, with and without the stream;
without the fix the client got `Z`. `TakeoverTest.MoveLongAfterASequencerChannelResetGetsEndOfSession` covers the limit.

Cost: A flag in former padding of `AcquireRequest` and of the event. In those two cases, a real takeover that the stream
has not reported yet also closes the session without End of Session.
