# With a trimmed journal, the loss of all of a shard's disks stops its logins

Status: open.

Found by: a model tester.

Symptom: Both services stay `recovering`, and orders get Rejected 0x100. No confirmed data is lost: `cluster
new-generation` continues from the sequencer's ledgers, and cancels the open orders.

Cause: The services' checkpoints are the only source of `consumed`, the sum of the trades at their reserved prices since
the generation began. The sequencer's ledgers omit it, and gateways subtract it from the engines' counters, so a ledger
without it would give a wrong exposure.

Fix: None; two designs were considered and not built. The sequencer could count `consumed`, which adds to every trade
report's cost on its busiest thread, and is right only in generations that start with the new rule. Or each sequencer
replica could store a copy of the services' ledgers before it trims, which changes when a full disk can be freed.

Test: `test_services_that_both_lose_their_disks_recover_from_a_trimmed_journal` is expected to fail.
`test_new_generation_replaces_the_lost_ledgers` shows the recovery.

Cost: None.
