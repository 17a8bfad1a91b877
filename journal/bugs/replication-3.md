# replication-3: a plain `cluster down` removed markers that crashed replicas needed

Status: fixed.

Found by: a model tester.

Symptom: `down` exited with 0, and after `up` the group was `blocked`. It took a replica that crashed during `down`, or
crashed replicas whose data directories were missing.

Cause: `stop_all` checked the replicas only before SIGTERM, and started a crashed one even without its files.

Fix: After the stop, `down` compares each marker with `replica.state`. If a marker says intact and the file has no clean
stop, it keeps all markers and exits with 1. It does not start a crashed replica that has no `replica.state`.

Test: `test_down_keeps_the_marker_of_a_replica_that_crashes_while_it_stops` and
`test_down_keeps_the_markers_of_crashed_replicas_without_their_directories` in tests/cluster/test_node_control.py.
Without the fix `down` exits with 0.

Cost: `down` exits with 1 while a stopped replica has a marker and no data directory.
