# clients-8: after an interrupted restatement, a resolution counted executions twice

Status: fixed.

Found by: a model tester.

Symptom: A restarted application lost its connection before the end marker. An order of 100 shares was then resolved
with 130 executed, or as not live although it had executed.

Cause: A restated order entered the order table, so that it could be canceled, with the executed quantity of that
session's fence. The next session added the executions since the older cursor.

Fix: Such an entry is provisional. It keeps its pending cancel, and is resolved only from a complete restatement. If the
order has closed, the application gets its executions alone, as without the interruption.
The simulator then found that an account without a fence could give a new request a provisional order's id, which hid its
resolution. Ids now continue above them (`UnfencedAccountDoesNotReuseTheIdOfAProvisionalOrder`).

Test: `RecoveryTest.OrderOfAnInterruptedRestatementIsResolvedOnlyIfRestatedAgain` and its Python twin; without the fix
the closed order is resolved with the doubled quantity.

Cost: None known.
