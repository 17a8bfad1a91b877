# upgrades-6: `journal trades` stopped at the end of a generation

Status: fixed

Found by: a model tester of the operator's tools.

Symptom: A range across generations gave only its first generation, and no range only the newest, both with exit code 0.

Cause: The command opened one generation.

Fix: It continues through every generation in the range, from the oldest by default, and fails if a later one lacks its
start.

Test: `test_journal_command_prints_the_events_of_every_generation` fails without the fix.

Cost: None.
