# sides-4: a confirmed Modify was sent again, and undid another login's Modify

Status: partly fixed. A Modify that changes nothing gets no answer, so it is unconfirmed until the next restatement, and can be resent then.

Found by: a model tester.

Symptom: A client modified an order to `T`, and another login later to `E`. After `move_to_gateway` the side was `T`.

Cause: Both libraries kept the requested side for the order's lifetime, and sent it for each restated side that differed.

Fix: They clear it when a Modified or a complete restatement leaves no side change pending.

Test: `SideChangeTest.AnsweredModifyIsNotResent`, `ModifyThatARestatementConfirmedIsNotResent` and
`test_confirmed_modify_is_not_resent`; without the fix each resends it.
`test_modify_that_changed_nothing_is_not_resent` shows the remainder, as an expected failure.

Cost: None known.
