# stamps-1: one start of an earlier release on upgraded data marked its replicas as diverged

Status: fixed.

Found by: a model tester.

Symptom: after an upgrade, one start of 0.2.0 made every engine replica record a divergence. The new build then refused
those directories too.

Cause: entry stamps and confirmed login changes alter what a log replays to, but every file kept format version 2. The
earlier release replayed new entries under its own rules.

Fix: `replica.state` has version 3, which a replica stores before it appends an entry. A static assertion ties it to the
rule version. `kestrel journal`, `verify` and a stopped cluster's backup now also name an unknown version. `up`, `down`,
`backup` and the report of `new-generation`, of both 0.2.0 and 22a83c2, changed no stored file. The tools of 22a83c2 do
not read the version: its `new-generation` refused because the log contradicted the trade journal.

Test: `UpgradeTest.StateFileExcludesEarlierReleasesBeforeTheFirstNewEntry` and
`UpgradeTest.StateFileOfAnUnknownVersionIsRefusedWithoutAWrite`.

Cost: one start of this build rules out a return to an earlier release with the same data directories. A directory whose
`replica.state` is missing or corrupt has no such protection.
