# sides-4: a confirmed Modify was sent again, and undid another login's Modify

Status: fixed.

Found by: a model tester.

Symptom: A client modified an order to `T`, and another login later to `E`. After `move_to_gateway` the side was `T`.

Cause: Both libraries kept the requested side for the order's lifetime, and sent it for each restated side that differed.

Fix: They clear it when a Modified or a complete restatement leaves no side change pending. A Modify that changes nothing has
no answer, so they also drop every side change when a grant shows another client.

Test: `SideChangeTest.AnsweredModifyIsNotResent`, `OtherClientTest.ModifyThatChangedNothingIsNotResent`,
`test_side_change_is_not_resent_after_another_client` and `test_modify_that_changed_nothing_does_not_undo_a_later_one`;
without the fix each resends it.

Cost: `log_out` fails if a dropped side change had not taken effect.
