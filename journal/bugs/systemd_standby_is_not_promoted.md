# The documented promotion refuses a standby that ran under the shipped systemd unit

Status: fixed

Found by: a model tester.

Symptom: The promotion asked for `--generation`, because the generation record had no marker.

Cause: `PrivateTmp=yes` hid the marker in `/var/tmp`.

Fix: The units share `/var/tmp`, and keep a private `/tmp`.

Test: `test_units_share_the_directory_of_the_generation_markers`, which reads the unit files. systemd itself was not run.

Cost: A marker that an earlier unit has hidden is not written again, so the first promotion or restore still asks for `--generation`.
