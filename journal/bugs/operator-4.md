# operator-4: after a restore, the retry of a surviving request id applied again

Status: fixed.

Found by: a model tester.

Symptom: The retry of a `reinstate` undid a later kill, and that of a `set-limits` a later limit (desk-21).

Cause: Of the events that only the trade journal had, only transfers kept their request ids.

Fix: A backup no longer has such events (operator-1). For new generations and older backups, the id comes from the audit
record. The request's hash is rebuilt where the event has all its arguments; otherwise a retry gets
`request_id_conflict`, and changes nothing. If the log and the audit record have both lost an id, it exists nowhere, and
the command names the sequence.

Test: `test_actions_that_only_the_journal_has_do_not_apply_again` and
`test_action_whose_request_id_is_unknown_is_reported` in tests/cluster/test_generation_sources.py. Without the fix the
first retry applies again.

Cost: None.
