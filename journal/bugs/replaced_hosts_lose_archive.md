# A replaced host does not copy an archive that its live log covers

Status: fixed

Found by: a model tester.

Symptom: With an archive on each host, archive a day, replace each host and start a new generation. The day's export fails with "has 0 archives",
or lacks its end. One quiet engine suffices, and `orders coverage` shows no gap.

Cause: The copy of the current generation's archive was part of the repair of gaps. It skipped whatever live or retained files covered, and all of
it if the log was whole. It also stored the peer's manifest first. An earlier generation's archive counted as whole once it had any manifest.

Fix: One function copies the archive of every generation, and compares it only with the replica's own archived files. It copies the newest file
first, so a partial copy lacks its start, which a reader detects, and never a late break. The manifest comes last. Each process compares its archive
with both peers' once. A peer of 0.4.0 offers no archived file, so it ends `record_filling` only for a replica that has the archive or needs none.

Test: `tests/cluster/test_archive_copies.py`.

Cost: At each start, two requests to each peer for each generation. After a move in a partly upgraded cluster with an archive, the next `move` waits
until a peer is upgraded. The copy stops while the archive's disk has less than four segments free.
