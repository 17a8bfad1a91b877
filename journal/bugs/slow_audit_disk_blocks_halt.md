# slow_audit_disk_blocks_halt: With a slow or failed audit disk, a halt or limit was refused while trading continued

Status: fixed

Found by: a model, as a twin of [slow_syncs_block_halt](slow_syncs_block_halt.md).

Symptom: Once an admin node's sync took 2 s, every action but a kill got `cannot record the action`. On one machine, all
admin nodes share that disk.

Cause: Only a kill's request carried its audit row to the sequencer. Every other action waited for the row's sync before
it was sent.

Fix: Every control carries its row: kills, halts, suspensions, mass cancels, restrictions, balances, bands and limits. A model tester showed that this first list lacked
some of the manual's controls, so it now also has modes, logins, breaks, both ends of a day and an operator's revocation.

Test: `test_controls_need_no_audit_disk_and_their_records_outlive_the_admin_nodes`.

Cost: The row of each control passes through the sequencer's log.
