# operator-7: `new-generation` carried over a corrupt journal file that other sources had intact

Status: fixed.

Found by: a model tester.

Symptom: 256 events were lost on every replica, without a warning.

Cause: It linked the first file of each name without reading it.

Fix: A file is taken whole only if every block and its index are intact. Otherwise it is rebuilt block by block from all
sources. The report lists the events that no source has. The trimmed sequence is computed from all sources instead of
copied from the first.

Test: `test_corrupt_blocks_come_from_other_sources_or_are_reported` in tests/cluster/test_generation_sources.py. Without
the fix the new directories fail `journal summary --verify`.

Cost: The command reads the whole journal once, and again for each local replica, while trading is down.
