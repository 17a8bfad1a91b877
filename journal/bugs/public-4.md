# public-4: `new-generation` moved replicas off their disks if data directories were links

Status: fixed.

Found by: a model tester.

Symptom: All replicas then shared the disk of the cluster directory. With a mount point as data directory, the command
failed.

Cause: It renamed the link itself, and staged the successor beside it.

Fix: A link or mount point stays. Its files move to a subdirectory, and the successor is staged inside it. `restore`
accepts a directory with prepared links or mount points.

Test: `test_linked_data_directories_stay_on_their_disks` and
`test_data_directory_that_is_a_mount_point_starts_a_new_generation` in tests/cluster/test_generation_sources.py, and
`test_restore_fills_prepared_links` in tests/cluster/test_backup_completeness.py. All fail without the fix.

Cost: None.
