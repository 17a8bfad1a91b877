# replace-behind-mass-cancel: a Mass Cancel for a dead engine blocked a Replace at a healthy one

Status: fixed. It was a remainder of orders-5, and no release had it.

Found by: a model tester of the core.

Symptom: The Replace, and the account's later orders, waited for `hold_timeout` and got `unavailable`.

Cause: Any unanswered Mass Cancel counted as able to close the original.

Fix: Only one at the original's engine counts.

Test: `RequestOrderTest.MassCancelAtAStalledEngineDelaysNoReplaceAtAnother`; without the fix the Replace got no answer
in time.

Cost: None.
