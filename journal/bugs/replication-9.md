# replication-9: A marker older than its data directory erased acked orders

Status: closed, only with data of an earlier release; see CHANGELOG.md.

Result: partly fixed. A marker that a release before 0.2.0 made obsolete is not recognized.

Found by: a model tester.

Symptom: After `marker_path` was changed and rolled back, every replica cut its log where the old marker ended, and
voted as intact.

Cause: Nothing tied a marker to the directory's latest use: `log_id` never changed, and `LogStore::scan` applied any
marker's cursor.

Fix: The low half of `log_id` changes with each process that votes. The marker also stores that next id, so a crash
between the writes of the file and the marker costs nothing. An older marker of the same directory is only evidence of a
loss, and is discarded after that evidence is on disk.

Two designs failed on paper. A new id at every start would make a correct marker useless after one start with the wrong
path. A new id only after a recovery lets the marker of a process that never voted erase what an intact process acked
later.

Test: `MarkerTest.MarkerThatIsOlderThanItsDirectoryErasesNoCommit` and
`MarkerOfAProcessThatNeverVotedErasesNoLaterCommit` failed without the fix, after clean stops and after crashes. The
simulator has the fault `other_marker`, and the mutant `apply_obsolete_marker`.
`KnownBugMarkerThatAnEarlierReleaseMadeObsoleteErasesNoCommit` is the expected failure. Such a marker has the id of its
directory, like a current one, and to discard both would lose the entries that only a current marker holds.

Cost: The marker's record grows by 8 bytes. Earlier markers still open; one that an earlier release had already made
obsolete is not recognized. `replica.state` is unchanged.
