# A replica kept a snapshot connection for 60 s after its subscriber had closed it

Status: fixed.

Found by: a model tester.

Symptom: Four closed connections gave later logins an old snapshot, and 32 a reject.

Cause: Reading is paused after the login, and a paused connection reports no reset.

Fix: The server checks its connections for a reset every 100 ms.

Test: `SnapshotServerTest.ReleasesAConnectionThatItsClientHasReset`.

Cost: Ten system calls a second for each download.
