# arrivals-4: Login, Cancel and Logout lost the cancel if a later login had the account

Status: partly fixed. The cancel has no effect if the gateway reads the Logout or the disconnect after Login Accepted,
and a later login takes the account before the cancel is applied. After a Logout, a debug packet says so. The later
session's restatement shows the order. Repeating the request as an abandoned login was not tried: it would send End of
Session to a library that has failed over.

Found by: a model tester.

Symptom: The three packets waited at a paused gateway while another login took the account. The client got Login
Accepted, `S` and a close, as on success, and its order stayed open.

Cause: Only a closed connection counted as abandoned. A queued Logout closed the connection before the refusal could be
sent.

Fix: A login with a queued Logout behind a cancel is abandoned too, so it takes the account and applies the cancel.

Test: `LoginOrderTest.CancelBeforeAQueuedLogoutPassesALaterLogin` and `LogoutReportsACancelThatALaterLoginHasDropped`
fail without the fix.
`LoginTest.KnownBugCancelBeforeALogoutDuringTheTakeoverPassesALaterLogin` shows the remainder.

Cost: The later session gets End of Session, as after a disconnect behind a cancel.
