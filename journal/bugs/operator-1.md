# operator-1: a backup or new generation ended inside a match or an import

Status: fixed.

Found by: a model tester.

Symptom: A restored exchange had one side of a trade (operator-1, desk-20), or part of an import (desk-9). A new
generation after a power loss could too (operator-17).

Cause: The backup copied files in directory order, so the trade journal could be newer than the log. `merge_sources`
then followed the journal event by event, to the end of any block.

Fix: A backup copies the log first, waits until the journal confirms it, and cuts the journal at the log's end. Events
that only a journal has go through `JournalTail`, which applies them only once their command is known to be complete: by
the event types, or by the audit record. That also covers the start of a day, and backups that 22a83c2 wrote.

Test: `test_match_that_the_journal_has_in_part_is_void`, `test_import_survives_whole_or_not_at_all` and
`test_day_start_that_the_journal_has_in_part_resets_no_account` in tests/cluster/test_generation_sources.py; without the
fix each ends at a block boundary. `test_slow_backup_under_load_has_whole_matches_and_every_request_id` in
tests/cluster/test_backup_completeness.py. `test_power_loss_under_load_splits_no_match` repeats the race of operator-17.

Cost: A last import or change of limits, instruments or logins that neither a log nor the audit record shows to be
complete is voided.
