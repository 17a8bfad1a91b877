# checker-earlier-engine-set: `kestrel bench --config` reports a P2 violation for an account whose engine set precedes the checked stream

Status: fixed

Found by: the model that added engine sets. A model tester reproduced it.

Symptom: After a new generation, or on a stream too long to replay, the bench failed with `engine 1 is fenced only at epoch 0` for an account whose
set lacks engine 1. The cluster was right.

Cause: The checker learns a set from its change in the stream, and took every other account to have all engines.

Fix: The checker reads the sets from the generation's genesis. If the stream is too long to replay from there, a set is unknown until its first change.
For such an epoch, the checker requires only that no engine's log shows an earlier owner.

Test: `test_bench_checks_accounts_whose_sets_precede_its_history` fails without the fix.

Cost: In a history that starts after genesis, a missing fence goes unreported if that engine's log has no fence of the account at all. Every other history is checked as before.
