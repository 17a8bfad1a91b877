# replicas-4: A start without the data directory destroyed a crashed replica's marker

Status: fixed

Found by: a model tester.

Symptom: In `replicated` mode the group stayed `blocked` for good after the manual's remedy.

Cause: The start reset the marker, which held the only proof of a whole log, and its unsynced entries.

Fix: A replica with another directory's marker leaves the file unchanged, and uses private memory until it is a voter.
Refusing the start was rejected, because `up` alone must recover an empty disk.

Test: `MarkerTest.StartsWithoutDirectoriesKeepEntriesThatOnlyTheMarkersHold` failed without the fix.

Cost: Such a replica holds a second ring in memory while it recovers.
