# delayed_import_overwrites_later_creation: A retried import overwrote what a later import had created

Status: fixed

Found by: a model tester.

Symptom: The repeat of an `--update` import, with its issue time, replaced the balance and limits of an account and a
firm that a corrected file had created meanwhile.

Cause: No creation recorded an issue time. The same held for `account create`, `firm create`, `login create` and
`instrument add`, and for every setting of their subjects.

Fix: Under rule version 4, each creation records one time, which supersedes every earlier setting of its subject. Every
import has an issue time: its commit time would put in doubt a halt that waited behind it.

Test: `test_delayed_action_does_not_undo_a_later_creation_or_removal`.

Cost: A creating import reads the action clock first. Each created account, firm or login takes one of the 16,384
entries.
