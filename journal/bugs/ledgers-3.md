# ledgers-3: a new generation forgot the day starts and the known holes (also ledgers-8)

Status: fixed.

Found by: a model tester, and a model that reviewed the change.

Symptom: after `new-generation`, a retained day's balance got `not_retained`, and a hole that was known before made
every backup fail. Both lasted until the scrub reached that file.

Cause: only the journal files and the trimmed sequence were carried over, not `trades.days` and `trades.lost`.

Fix: the new directories get the day starts of all sources, and every hole that no source filled. A first fix kept only
the recorded holes, and missed one that `new-generation` itself had found and reported (ops-3).

Test: `test_past_balance_needs_no_event_before_its_day` and
`test_known_hole_does_not_block_a_backup_in_the_next_generation` in tests/cluster/test_journal_retention.py. Without the
fix, the query is refused and the backup exits with 1.

Cost: none.
