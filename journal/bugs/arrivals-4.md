# arrivals-4: Login, Cancel and Logout lost the cancel if a later login had the account

Status: closed, an inherent limit; see docs/guarantees.md.

Result: partly fixed. The cancel of a client that leaves has no effect if a later login's fence reaches the engine
first. Without a fault, that takes a login at another gateway within the first one's takeover. The later session's
restatement shows the order. After a Logout, a debug packet says so.

Found by: a model tester.

Symptom: The three packets waited at a paused gateway while another login took the account. The client got Login
Accepted, `S` and a close, as on success, and its order stayed open.

Cause: Only a closed connection counted as abandoned. A queued Logout closed the connection before the refusal could be
sent.

Fix: A login with a queued Logout behind a cancel is abandoned too, so it takes the account and applies the cancel.

If a client leaves during its takeover, its Cancels and Modifys follow the fence to every engine, without waiting for
the restatement. A Mass Cancel cannot, because it may be a resend until every engine has replied. A later login at the
same gateway waits up to 50 ms for all of them, and no longer passes a closed connection's login. In 320 rounds of
Login, Cancel, disconnect and an immediate Login at the same gateway, the order never stayed open, against 319 times
before. With that Login at another gateway, it stayed open 19 times, against 223; that Login got End of Session 45
times, against 42.

No fix exists once the later fence is first. The later login cannot wait for a gateway that may be paused or down.
Applying the cancel after its fence would break the promise that a fence ends the previous session's requests, and the
UserRefNum may by then name another order.

A login that is still waiting for its grant repeats its request after a conflict, so that case now applies the cancel.

Test: `LoginOrderTest.CancelBeforeADisconnectOrALogoutPassesALaterLogin`, `CancelBeforeALogoutDuringTheTakeoverPassesALaterLogin`,
`ReductionsBeforeADisconnectPrecedeTheNextFence`, `LoginTest.NextLoginAtTheGatewayWaitsForAMassCancelBeforeADisconnect`
and `ClosedConnectionWithACancelPrecedesTheNextLogin`. `LoginTest.LogoutReportsACancelThatALaterLoginHasDropped` shows the limit.

Cost: The later session gets End of Session, as after a disconnect behind a cancel. The wait of 50 ms also delays the
logins that are queued behind it.
