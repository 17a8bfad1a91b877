# With a trimmed journal, the loss of all of a shard's disks stopped its logins

Status: fixed.

Found by: a model tester.

Symptom: Both services stayed `recovering`, and orders got Rejected 0x100. No confirmed data was lost: `cluster
new-generation` continued from the sequencer's ledgers, and canceled the open orders.

Cause: The services' checkpoints were the only source of `consumed`, the sum of the trades at their reserved prices since
the generation began. The sequencer's ledgers omit it, and gateways subtract it from the engines' counters.

Fix: Each sequencer replica stores a copy of the services' ledgers, and trims its journal only up to that copy (`LedgerBackup`). A service whose gap no replica
can fill also asks the replicas for it. A replica whose journal is already trimmed, as after an upgrade or a replacement, gets a copy at once. A full disk must still
be freed, so a replica that cannot write the copy, or whose group has been down for 5 s, trims first and repeats the copy.

Counting `consumed` in the sequencer was not built: it adds to every trade report on the busiest thread, and is right only in generations that start with it.

Test: `test_services_that_both_lose_their_disks_recover_from_a_trimmed_journal` and `AccountServiceTest.*Backup*`. The simulator's faults may now erase both services of a
trimmed journal.

Cost: With a retention limit, each replica transfers and stores every ledger about once a day, when it first has to trim. The order path is unchanged.
