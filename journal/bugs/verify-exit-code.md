# verify-exit-code: `kestrel verify` exited with 0 for a history that failed `kestrel bench`

Status: fixed.

Found by: a model that compared the manual's promises.

Symptom: The manual promised the bench's result from `verify`, but a wrong refusal failed only the bench.

Cause: `verify` tested the count of violations and not that of wrong refusals.

Fix: Either makes it exit with 1.

Test: `test_wrong_refusal_sets_the_exit_code`. 22a83c2 exits with 0 for its history with a wrong refusal.

Cost: A script that runs `verify` now fails on a wrong refusal.
