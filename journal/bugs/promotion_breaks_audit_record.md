# promotion_breaks_audit_record: A promotion that salvaged an audit file left the audit record unreadable

Status: fixed. No release has this bug.

Found by: a model tester.

Symptom: After `standby promote --accept-data-loss` with one corrupt audit line, every `audit list` failed, and a new standby never became current.

Cause: Under rule version 4 a line states its offset, so that a reader detects removed lines. The salvage omitted the corrupt line and kept the
offsets of the later ones. Promotions and backups did not check offsets, so they also installed a copy with a removed line, and stated no loss.

Fix: The salvage writes each line with its new offset. A line at another offset than it states is not intact: a backup takes it from
another copy, and a promotion states the loss.

Test: `test_promotion_lists_the_audit_rows_after_a_damaged_line`. The earlier test compared the installed lines, and never listed them.

Cost: None.
