# set_firm_reads_every_login: `account set-firm` stalled all sequencer replicas for 270 ms at a million logins

Status: fixed

Found by: a model, in [a sweep at the design size](../design-size.md).

Symptom: The step took five times the `leader_timeout` of polling nodes, and a bystander's order waited 0.5 s.

Cause: [The earlier fix](set_firm_stalls_sequencer.md) indexed all logins anew in each of the command's four searches for linked accounts.

Fix: The sequencer keeps that index, and a search reads only the linked logins. The result is the same, so logs replay unchanged.

Test: `AccountLinksTest.IndexEqualsAScanOfAllLoginsAfterEachBinding`; `benchmarks/design_size.py` has the time.

Cost: 48 bytes in a sequencer replica for each account of a login with several.
