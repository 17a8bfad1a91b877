# verdicts-1: an order that a resumed session's end marker omitted executes

Status: fixed

Found by: a model tester.

Symptom: A client sends Login, Cancel and Logout in one write, resumes that session and reads its end marker. An order
that waited at another gateway, in a pause or a gap, then goes live. 22a83c2 does the same; the commits between them did
not, until the fix of [arrivals-4](arrivals-4.md).

Cause: The Logout marks the login as abandoned although it can resume, so the sequencer does not record its grant.

Fix: The request says whether its client has the session's name, and the sequencer then records the grant. The flag was
padding, so earlier logs replay unchanged.

Test: `test_order_that_a_resumed_marker_omitted_stays_dead` failed in 2 of 7 runs on 452669b.
`LoginTest.OrderStaysDeadBehindASessionThatCanResumeAfterItsLogout` always fails without the fix.

Cost: A login with orders behind it that has waited through such a session is closed, and must be repeated.
