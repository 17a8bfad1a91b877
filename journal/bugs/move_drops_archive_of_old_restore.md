# move_drops_archive_of_old_restore: Replacing each host lost an archive whose genesis was missing

Status: fixed. 0.4.0 copies no archive at all.

Found by: a model tester.

Symptom: 0.4.0 archived a day on each host and was restored from a backup, which keeps no earlier genesis. After the upgrade, each host was replaced, and `move` agreed. The archive was gone.

Cause: A new replica copied an earlier generation only if its peer had a manifest for it, or could derive one from that genesis.

Fix: Otherwise it copies the files of each of the peer's directories of that generation, unless a manifest shows that it is another cluster's. They become readable when the genesis is supplied. That also
covers a corrupt manifest. Refusing the move instead would block an operator who no longer has the genesis.

Test: `test_archive_without_its_genesis_survives_the_replacement_of_all_hosts`.

Cost: One more request to each peer for each generation without an archive. If a host's archive directory also has another cluster's files from 0.4.0, its peers get a copy of those.
