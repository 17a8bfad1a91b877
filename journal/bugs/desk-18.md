# desk-18: after an engine was added, the repeat of an applied `instrument add` or import was refused

Status: fixed (also operator-11)

Found by: a model tester.

Symptom: Identical commands got `request_id_conflict`, and exit code 1, although they had applied. A new
`admin_token` did the same to `login create` and `reset-password`.

Cause: The hashed request held the default engine, which depends on the engine count, and a password that was
derived from the token.

Fix: After a conflict the admin node tries the request as each smaller engine count would have formed it,
which also matches the outcomes that earlier releases stored. New passwords do not depend on the token; the
earlier form is tried second.

Test: `test_repeat_keeps_its_outcome_after_a_new_engine_and_a_new_token` in tests/cluster/test_request_ids.py;
22a83c2 gave the conflict.

Cost: A real conflict takes one round trip for each engine.
