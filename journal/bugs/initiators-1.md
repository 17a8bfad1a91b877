# initiators-1: a FIX cancel was discarded without an answer after a pause of the adapter

Status: fixed

Found by: a model tester.

Symptom: A client sent a cancel while the adapter was paused for 125 s. The order stayed open, and the next logon got
neither a report nor a Reject.

Cause: SendingTime was compared with the time of processing, so the cancel was rejected and its MsgSeqNum counted. A
resend then replaced that Reject, like any other, with a GapFill.

Fix: The limit of 120 s grows by the time since the connection's socket was last seen empty before the message. Rejects
are resent.

Test: `OwnPauseIsNotTakenForClockSkew` and `test_reject_is_resent` fail without the fix.

Cost: An order of a client that is still connected is entered after a pause of any length. That included a pause
across a day roll, until the fix of tokens-2.md.
