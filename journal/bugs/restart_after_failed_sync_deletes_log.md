# A restart after a failed sync deleted an engine's acknowledged orders

Status: fixed.

Found by: a model tester.

Symptom: After a thin volume had filled, `down` and `up` truncated all three logs to their headers. The group was
`blocked`, and 6,400 of 9,600 executions were gone.

Cause: Linux fails reads of the pages whose write has failed. The scan read 256 KiB at once, so such a page after the
synced end also hid the synced entries before it. The replica took the error for corruption, truncated the file and
emptied its marker.

Fix: The scan reads around bad sectors (`TolerantReader`), so it reaches the marker's entries. If it does not, the
replica writes nothing: see [the decision](../read-errors.md).

Test: `IoErrorTest.UnreadableSectorsAfterTheSyncedEntriesLoseNothing`.

Cost: None without an error.
