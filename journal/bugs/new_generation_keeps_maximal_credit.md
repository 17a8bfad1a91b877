# A `set-mode` that waited for a lost engine leaves a maximal credit in the new generation

Status: fixed

Found by: a model tester.

Symptom: The account's credit stayed at 4 x 10^14, and its firm's limit then refused no deposit to it.

Cause: A measurement first publishes an upper bound of the account's use. The genesis copied that bound, and no measurement was left to lower it.

Fix: No order survives a generation, so `make_genesis` takes each retained credit from the ledger's exact use.

Test: `test_measurement_that_waited_for_a_lost_engine_ends_with_the_exact_use`.

Cost: None.
