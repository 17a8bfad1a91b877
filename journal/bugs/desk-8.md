# desk-8: the only attempt of an applied action was audited as `duplicate`

Status: fixed

Found by: a model tester.

Symptom: After a channel reset, one deposit returned `"duplicate": true`, and no row said `applied`.

Cause: The admin node resent the request within the attempt, and copied the resend's duplicate flag.

Fix: Each attempt has a random id, which the sequencer stores with a successful outcome, in the field that
only refusals used. An attempt is `applied` exactly if the reply names it. An attempt that ends with 503 is
`unknown` instead of `refused`.

Test: `test_attempt_that_is_resent_after_a_channel_reset_counts_as_applied` in
tests/cluster/test_audit_record.py, and `SequencerTest.ReplyNamesTheAttemptThatApplied`.

Cost: Four bytes of padding in `AdminRequest`.
