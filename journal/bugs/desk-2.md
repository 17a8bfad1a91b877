# desk-2: a replaced password or a disabled login opened a session

Status: fixed, with desk-3, desk-25 and leads-22. journals-4 has what remains for resumes.

Found by: a model tester.

Symptom: After a pause of a gateway, a stream gap or a restart, an old password or a disabled login got a lasting
session, took the account and canceled its orders. A new password or login got Login Rejected, on which the libraries
stop for good; a newly bound account got `account_not_authorized`.

Cause: The gateway checked logins against whatever reference data it had.

Fix: Each Login Request waits for a read barrier: the sequencer's leader names its newest reference event, and the
gateway has to apply it. A first version waited for the whole stream, which stopped all logins during any gap, and so
their cancels. A timeout closes the connection without Login Rejected. While the sequencer does not answer, a resume
proceeds on the known password, so that logged-in accounts can still cancel; the session is closed if a change of its
login arrives before the barrier passes. An unknown account index gets `stream_gap` during a gap.

Test: `LoginTest.WaitsForTheCredentialsThatWereCommittedBeforeIt`, in which the old password was accepted and the new
one rejected; `UnconfirmedLoginTimesOutWithoutLoginRejected`,
`ResumeWithoutSequencerCanCancelAndEndsIfItsPasswordWasReset` and `UnknownAccountIndexIsNotFinalDuringAStreamGap`, which
also fail without the fix.

Cost: A login takes one more round trip. Without a sequencer leader, a new session gets no Login Accepted; before, it
got one and could not become active. A new session also waits for a gap that holds a reference event.
