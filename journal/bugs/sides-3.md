# sides-3: `log_out` missed a reverting Modify after an interrupted restatement

Status: fixed

Found by: a model tester.

Symptom: A Modify from `S` to `T` lost its answer, and a new session restated `T` and was disconnected before its end marker. The
client modified back to `S`. `log_out` succeeded, and the order stayed a short sale.

Cause: Both libraries compared the requested side with the last delivered one, and ignored the newer restated one.

Fix: A Modify is pending until both agree with it.

Test: `SideChangeTest.RevertAfterAnInterruptedRestatementIsPending` and `test_revert_after_an_interrupted_restatement_is_pending`;
without the fix nothing is pending.

Cost: None known.
