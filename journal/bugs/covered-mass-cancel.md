# covered-mass-cancel: a Mass Cancel behind one for another sell side waited out a gap or a login

Status: fixed. It was a remainder of orders-1, and no release had it.

Found by: a model tester of the core.

Symptom: After a held Enter and Mass Cancel Side=S, the orders of Mass Cancel Side=T stayed live for `gap_timeout` or
`login_timeout`, and executed.

Cause: A Mass Cancel that conflicts with earlier ones for every order skips its scan of the book, and so did not count
as blocked.

Fix: It counts as blocked if the account may have a matching order, so the requests before it time out after 50 ms.

Test: `RequestOrderTest.MassCancelBehindOneForAnotherSellSideDoesNotWaitOutAGap`; without the fix nothing was canceled.

Cost: None known.
