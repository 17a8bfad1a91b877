# Going from two account services to eight left half of the accounts unable to trade

Status: fixed.

Found by: a model tester.

Symptom: On a trimmed journal, services 2, 3, 6 and 7 stayed `recovering`. `eight_account_services_never_recover` is the
same bug.

Cause: Their shards had only new services, and a transfer asked only the services of its own shard.

Fix: A service whose gap no journal can fill also asks the other shards' services. They answer from their checkpoint
from before the split, which has those accounts.

Test: `test_split_from_two_services_to_eight_keeps_every_ledger`.

Cost: An old service reads that checkpoint on its event loop, once for each shard that asks. A service of 0.4.0 counts
the new request as malformed.
