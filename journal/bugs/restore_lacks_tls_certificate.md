# A backup omits the TLS certificate and key

Status: fixed

Found by: a model tester.

Symptom: `backup` and `restore` exited with 0, and no admin node of the restored cluster started.

Cause: The backup copied four fixed files.

Fix: It also copies the TLS files that the config names. A restore writes them to their paths unless those exist. Both warn of a file that they lack,
as a promotion does.

Test: `test_restored_cluster_has_its_certificate_and_key`.

Cost: A backup has the TLS key, beside the other secrets.
