# public-3: one corrupt stored FIX message silently ended every resend

Status: fixed.

Found by: a model tester.

Symptom: The resend stopped before the message, with no report and no log entry.

Cause: QuickFIX discards the parse error. It also skips a missing row silently.

Fix: The store checks each message, logs an error, and substitutes News `message_lost` with the same number.

Test: `test_resend_names_a_corrupt_message_and_continues`. It fails on 22a83c2.

Cost: A resend parses each message twice; not measured.
