# mixed_releases_block_move: During an upgrade in a later generation, `move` refused to replace a lost host

Status: fixed. 0.4.0 does not have it.

Found by: a model tester.

Symptom: A cluster in generation 1 had no archive. One host was upgraded, and another was lost. `move` timed out with "engine-0-0 is still copying the order record", and `restart` refused to upgrade the third.

Cause: A peer of 0.4.0 does not reveal its earlier generations' archives. Beside such peers, `record_filling` ended only with an archive of every earlier generation, also for a replica that had never moved.

Fix: A start with an empty data directory stores the flag `record.filling` there, until the record is copied. Only a replica with that flag needs those archives. One that 0.4.0 has run has all that it ever had.

Test: `OldPeerTest.*` and `FillingFlagTest.*`.

Cost: One sync at the first start of a replica in a later generation that began under rule version 3. A replica that this release has moved still waits until a peer is upgraded.
