# views-5: an older executable's backup of a running newer cluster waits for minutes

Status: not a bug. It does no damage, and the backup of a stopped cluster names the version at once.

Found by: a model tester of the upgrade to 0.3.1.

Symptom: `cluster backup` of 0.3.0 printed nothing for 120 s on a running cluster of 0.3.1.

Cause: By the code, it takes the unreadable `replica.state` for a file that is changing, and tries each of three replicas
400 times before it fails.

Fix: None can change a released executable. The upgrade's steps say to update scheduled jobs.

Test: None.

Cost: None.
