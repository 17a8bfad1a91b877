# renewed_certificate_is_never_loaded: a renewed TLS certificate was never loaded

Status: fixed

Found by: a model tester.

Symptom: The old one stayed in use if a connection came before the new key was readable, or if the new files had the old modification time
(certificate_with_same_mtime_is_ignored).

Cause: The server compared modification times, and stored them before a load that could fail.

Fix: It compares device, inode and status change time with those of the last successful load.

Test: `test_certificate_applies_once_its_key_is_readable` and `test_certificate_with_the_previous_modification_time_applies`.

Cost: While the files are invalid, each connection tries them again.
