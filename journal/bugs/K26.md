# K26: an abandoned login took the accounts from the live one

Status: fixed if the close of the abandoned connection reaches the gateway. Otherwise nothing distinguishes it from a
new login, and the libraries take the accounts back as before.

Found by: the developers' own records; a model tester reproduced it.

Symptom: A paused gateway processed a login whose client had long left, and the client's live session got End of
Session.

Cause: The gateway acquired the accounts in the call that read the Login Request, before it read the close behind it.

Fix: A login now waits for a read barrier, and is dropped if its peer has closed by then. One that a cancel followed
still runs, for the sake of that cancel; its orders are rejected.

Test: `LoginTest.ClosedConnectionTakesNoAccount`, where the owner got End of Session, and
`TcpServerTest.ReportsACloseBehindUnreadInput`.

Cost: A client that half-closes its connection before Login Accepted, and has sent no cancel, gets no session.
