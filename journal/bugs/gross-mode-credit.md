# gross-mode-credit: `account set-mode gross` raises a firm's credit above its limit

Status: fixed

Found by: a model tester.

Symptom: A net account that had turned over 6M switched to gross mode, and its firm had 6M of credit under a limit of 2M.

Cause: The sequencer accepted every mode change, and measured the use only afterwards.

Fix: It checks and retains a bound of the use in the new mode first. See [firms](../firms.md#switching-to-gross-mode).

Test: `test_switch_to_gross_mode_stays_within_the_limit` in tests/cluster/test_firms.py, and `FirmTest` in
tests/unit/sequencer/sequencer_test.cpp. The simulator no longer exempts mode changes from its checks of credit.
