# new_generation_without_empty_engine: `new-generation` installed a genesis that no node loaded

Status: fixed

Found by: a model tester.

Symptom: With an empty engine removed from the config, the command exited with 0, and every node then refused to start.

Cause: The genesis keeps the market's engine count, and nothing compared it with the config's. The runbook said that a
new generation can drop an engine.

Fix: The command refuses before it changes anything. No engine can be removed.

Test: `test_new_generation_refuses_a_config_without_an_engine_of_the_market`.

Cost: None.
