# admin_url_scheme_aborts_drop_copy: a mistyped scheme in `--admin-urls` aborted the drop copy

Status: fixed

Found by: a model tester.

Symptom: It started, and ended with SIGABRT at its first failover.

Cause: Only the `kestrel` command validated its URLs.

Fix: Both programs call `normalize_server_urls` at their start.

Test: `test_drop_copy_refuses_a_mistyped_url_at_its_start`.

Cost: None.
