# A volatility call or a timed call never ends in a new generation

Status: fixed under rule version 4.

Found by: a model tester.

Symptom: The instrument stayed in its call until an operator ran `uncross`. After a restart, it ends by itself.

Cause: The genesis kept the phase, but neither the duration nor that it was a volatility call. Only the engine had the duration.

Fix: An instrument's status has the duration, so the stream, every backup and the genesis do. The call starts its duration again, as after a halt.

Test: `test_timed_call_ends_by_itself_in_a_new_generation` and `test_running_call_of_a_genesis_lasts_its_duration`.

Cost: The field was two bytes of padding, so a carried duration has whole seconds and at most 18 hours.
