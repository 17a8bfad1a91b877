# unchanged-import-not-copied: an import that changed nothing was confirmed without the standby

Status: fixed

Found by: a model tester, who read the confirmation's code and repeated an import that had got `not_copied`.

Symptom: With a standby that answered but was behind, a second `account import --update` of the same file exited with 0. A promotion would have undone its values.

Cause: Such an import has no event, so the admin node waited for sequence 0.

Fix: An action without a sequence waits for the stream's last one.

Test: `test_import_without_a_change_waits_for_the_earlier_action`.

Cost: One query for such an import.
