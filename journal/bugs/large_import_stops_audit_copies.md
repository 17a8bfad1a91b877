# large_import_stops_audit_copies: One large import stopped the copying of an audit file

Status: fixed

Found by: a model tester.

Symptom: After an import or dry run of about 286,000 scattered account ids, no later record of that admin node reached
its peers or the standby.

Cause: The import's row lists its accounts. A read took at most 3 MiB, and called a longer line corrupt. The recovery of
a torn file had the same limit.

Fix: Both read further if the first chunk has no whole line. A static assertion ties the size to the largest batch.
Existing long lines are copied too.

Test: `AuditStoreTest.LineOfTheLargestImportIsCopiedAndRecovered`.

Cost: None.
