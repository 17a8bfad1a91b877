# account_show_mixes_engine_states: `account show` reported an exposure that the account never had

Status: fixed

Found by: a model tester.

Symptom: Without its gateway's answer, a net account that traded at two engines showed an exposure of 0.

Cause: The engines' counters were read at different times, and added.

Fix: One account's totals are read until two consecutive reads are equal, and are otherwise unknown. The rows of a list
are still read once.

Test: `test_exposure_from_the_engines_is_that_of_one_instant`.

Cost: One more read of the engines. An account that trades without pause while its gateway does not answer shows null.
