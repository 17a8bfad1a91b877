# sides-7: `log_out` failed after a Modify with an undefined side

Status: fixed. No release had it.

Found by: a model tester.

Symptom: After a Modify to the side `X` and one back to `S`, `log_out` failed although the order had the side `S`.

Cause: The gateway ignores the first Modify, and [exclusions-2](exclusions-2.md) counted both as unanswered side changes.

Fix: `modify_order` refuses an undefined side, with `kInvalidSide` or `ValueError`.

Test: `SideChangeTest.UndefinedSideIsRefused` and `test_modify_with_an_undefined_side_is_refused`; without the fix it is accepted.

Cost: None known.
