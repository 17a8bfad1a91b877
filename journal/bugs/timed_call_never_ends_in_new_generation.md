# A volatility call or a timed call never ends in a new generation

Status: open

Found by: a model tester.

Symptom: The instrument stayed in its call until an operator ran `uncross`. After a restart, it ends by itself.

Cause: The genesis keeps the phase, but neither the duration nor that it was a volatility call. Only the engine has the duration.

Fix: None, and none was tried. No order survives, so the genesis could end a volatility call; a timed one needs its duration in the status report.

Test: `test_volatility_call_ends_or_stays_one_in_a_new_generation`, an expected failure.

Cost: None.
