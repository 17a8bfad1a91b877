# A later `orders archive` hides a trade break that followed a day's archiving

Status: fixed.

Found by: a model tester.

Symptom: Archive day 2 and break one of its trades. Then archive day 1, or day 2 again while a replica is down, and
start a new generation. `orders export` of day 2 in generation 0 exits with 0, without the `broken` rows or a gap.

Cause: The manifest had the stream's position at the request, whatever its day, and was stored before the files. That position was also read
after the engines' log indexes, and only engine 0's manifest was used.

Fix: The manifest has the archive's coverage, which is that of the archived day. A replica raises it only after it has the files, and never
lowers it. The export uses the least coverage of all replicas of all engines, and refuses a day beyond it. A first manifest for an earlier day therefore denied the later
days that 0.4.0 had archived. So if the archive has files without a manifest's coverage, `orders archive` continues through the last ended day.

Test: `test_later_archiving_does_not_hide_a_late_break`, `test_archiving_of_an_earlier_day_proves_nothing_about_a_later_one` and
`test_first_manifest_covers_the_days_that_an_earlier_release_archived`.

Cost: The first page of an earlier generation's export asks every replica for its manifest. The first archiving after one by 0.4.0 can move more days than it names.
