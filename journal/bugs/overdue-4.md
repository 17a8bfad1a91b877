# overdue-4: a second FIX order waits for a slow reader of missed reports

Status: fixed in the docs, which overstated [heartbeats-3](heartbeats-3.md). In 0.3.0 the first order waits too.

Found by: a model tester.

Symptom: The first order after the Logon entered within 1 s. The second waited 6.5 s, or until a cancel followed.

Cause: The first order's Accepted waits behind the missed reports, and requests wait for outstanding reports, as for any slow reader.

Fix: docs/fix.md states the exception. The behavior is unchanged.

Test: None.

Cost: None.
