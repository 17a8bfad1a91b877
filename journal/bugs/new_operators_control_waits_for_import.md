# A new operator's first control during a large import stopped nothing

Status: fixed

Found by: a model tester.

Symptom: Orders were accepted for 1.7 to 2.5 s after the kill or limit. On a busy host, trading also resumed up to 0.8 s before an announced limit applied.

Cause: An admin node looked for an unknown token behind a read barrier, which waits for the import. A known operator's limit was announced, but then waited for
that barrier too, so it reached the log only after the import.

Fix: For a control, the node loads the operators from any replica, without a barrier. A known operator's control waits at most 100 ms for one, because the sequencer checks the operator.

Test: `test_new_operators_control_needs_no_read_barrier`.

Cost: While barriers are slow, a revoked token's control gets its 401 from the sequencer, as a kill does. A control that resolves a symbol, such as `account restrict`,
still reads after the import, so trading resumes before it if that read takes over 0.5 s.
