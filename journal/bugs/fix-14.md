# fix-14: one oversized FIX message, or a large resend, blocked a session for good

Status: fixed. fix-16 has the same cause.

Found by: a model tester.

Symptom: Each logon requested the same messages, and ended with a Logout for the same limit.

Cause: Exceeding a limit closed the connection without using a sequence number.

Fix: The framer discards the body of an oversized message, which gets a Reject. A resend may be 64 bytes larger. At 16
MiB of input, the adapter stops reading.

Test: `test_oversized_message_is_rejected_and_the_session_continues` and
`test_held_input_above_the_limit_is_delayed_and_not_refused`, which fail on 22a83c2, and
`TruncatesOnlyOversizedMessagesWhereverReadsEnd`.

Cost: None known.
