# corrupt_archive_omits_rows: A damaged archive's export omitted a trade break

Status: fixed, except for a deleted last file of an archive that only 0.4.0 has written

Found by: a model tester.

Symptom: With one corrupt byte between `day end` and a break in one host's archive, the export of an earlier generation lacked both `broken` rows, and exited with 0. Release 0.4.0 has it too.

Cause: A replica whose readable files ended while the market was closed answered that the day had ended, so no peer was asked. A truncated or missing last file acted alike. Damage at any other position already gave a gap.

Fix: The day ends there only if the replay has reached the archive's end: the highest index in a file's name, or in the manifest, which now stores it. Otherwise a peer supplies the rest, or the export is refused.
An archive that only 0.4.0 has written has no manifest, so nothing shows that its last file was deleted.

Test: `test_damage_after_the_close_hides_no_break`. `test_deleted_last_file_without_a_manifest_hides_no_break` shows the remainder, and is expected to fail.

Cost: 8 bytes in the manifest, and one more listing at the end of such an export.
