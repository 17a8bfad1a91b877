# An engine that is added after a restore is halted, or enforces removed rules

Status: fixed

Found by: a model tester.

Symptom: It rejected orders while `market status` showed no halt, and started a volatility call under rules that had been reset.

Cause: A new engine starts from the genesis, and the sequencer sent it only the controls that were set.

Fix: Under rule version 4, the sequencer always sends the market's halt or resumption, and its rules.

Test: `test_added_engine_has_no_control_of_the_genesis_that_was_removed`.

Cost: None.
