# journals-6: a gap that held any reference event blocked resumes, and so their cancels

Status: fixed. The fix of desk-2 had caused it.

Found by: a model tester.

Symptom: A gateway lacked the stream while an unrelated login was created. A client whose connection broke could neither
resume nor cancel.

Cause: A resume waited for every reference event.

Fix: The barrier's reply also names the newest credential change for each of 61 classes of usernames, and a resume waits
only for its class. The libraries also keep their session resumable after a login that no other gateway accepted, so
they can still cancel if their first resume times out at the start of a sequencer outage.

Test: `LoginTest.ResumeInAGapWaitsOnlyForItsOwnLogin` and
`RecoveryTest.LoginThatNoOtherGatewayAcceptsKeepsTheSessionResumable`; without the fix the resume gets no answer, or is
not tried.

Cost: The reply has 488 more bytes. Such a resume takes up to one heartbeat interval, and a new session still waits for
the gap.
