# connectors-11: a resume resent a Modify before an earlier Mass Cancel

Status: fixed.

Found by: a model tester.

Symptom: An application canceled its side `T` and then modified an order to `T`. After a resume, that order was
canceled.

Cause: The libraries resend a reduction at its order's id, not in the order of submission.

Fix: They start a new session instead if a side change is pending beside a Replace or a Mass Cancel. There, each order
gets only its own pending reduction.

Test: `RecoveryTest.MassCancelIsNotResentAcrossAPendingSideChange` and its Python twin; without the fix the client
resumes.

Cost: Such a disconnect costs a new session.
