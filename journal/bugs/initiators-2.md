# initiators-2: redundant ResendRequests blocked a FIX session, and then every login

Status: fixed. The stall of other logins was a regression since 22a83c2.

Found by: a model tester.

Symptom: A QuickFIX initiator with `SendRedundantResendRequests=Y` missed 12,000 reports. Its cancel got no answer.
After its disconnect, another login's round trip took 6 s, and SIGTERM 54 s.

Cause: Each ResendRequest was served in full, so the work was quadratic. A closed connection also built the resends, 256
in a round, and discarded them.

Fix: A request is only counted if the connection is closed, or if a resend that covers its range has started since it
was read.

Test: `test_one_resend_answers_the_waiting_requests_that_it_covers` and `test_closed_connection_builds_no_resend` fail
without the fix.

Cost: Two equal ResendRequests that arrive together get one resend.
