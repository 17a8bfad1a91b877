# incomplete-standby-promoted: a promotion of a corrupt or unfinished copy lost confirmed actions, and exited with 0

Status: fixed

Found by: a model tester, who overwrote bytes of the standby's log and journal, or removed a file, and then promoted it.

Symptom: Confirmed kills and a confirmed withdrawal were void, so the withdrawal's request id would have applied again. The statement said that only unconfirmed
actions were void. With a damaged journal file, it said that all matches survived, and their export failed. The leftover directory of an earlier generation's
standby was promoted too, which voided the whole current generation.

Cause: A log that ends at a corrupt entry looks like one that a crash has cut, and nothing recorded how far the standby had confirmed, or whether it had ever been
current. Journal files were linked unread.

Fix: From the first time that it is current, the standby stores its position in `synced-position` before it reports it. A promotion without that record, or with a
shorter log or a later recorded generation, needs `--accept-data-loss`, and its statement gives the cause. The refusal precedes the promotion record, so the old site can still start. The promotion
reads the newest 50 million events, and the statement names the holes and any range that was not read.

Test: `test_promotion_refuses_a_log_that_has_lost_confirmed_actions`, `test_promotion_refuses_a_standby_that_has_never_been_current`,
`test_promotion_refuses_the_copy_of_an_earlier_generation`, `test_statement_names_the_sequences_that_the_journal_has_lost`.

Cost: One file replacement for each reply that has events. The standby still has no scrub, and repairs no journal file.
