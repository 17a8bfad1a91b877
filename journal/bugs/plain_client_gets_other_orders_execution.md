# On the day of a new generation, a cursor login reused UserRefNums that had executed

Status: fixed.

Found by: a model tester. The other scripts are `fix_order_id_repeats_after_site_loss` and `drop_copy_break_names_other_order`.

Symptom: After a restore or promotion, a restarted library or a FIX adapter without state began at 1 again. A plain client then took the earlier
order's execution for the new order's, a FIX OrderID named two orders, and the drop copy reported a break under the wrong one.

Cause: A generation's engines started without the day's numbers. Only a plain login made up for that, by reading the account's executions.

Fix: The engines own the series for every login, as on any other day. The sequencer records each account's highest executed number, the genesis carries it,
and each engine starts from it. No login reads the journal for it, and neither does a promotion.

A day that began before rule version 4 has no such record. Its genesis says so, and every login, not only a plain one, then reads the account's executions of the day.

A second model tester found a regression in that: an engine that is added later starts from the open genesis, so it skipped the reset at its first open, and that day began above the old numbers. An engine now starts a day whenever the day's number changes.

Rejected: reading them at every cursor login, or in the command that starts the generation. Both grow with the day, just when every client logs in.

Test: `test_generation_order_ids.py` (a new generation, a restore, a promotion, an added engine, and before and after the activation), and `CursorLoginGetsTheOrderIdOfTheGenesisWithoutAReplay`.

Cost: 4 bytes for each account at the sequencer, and one more cache line for each trade report. The number of an order that never executed is still free again, because a backup has no orders.
