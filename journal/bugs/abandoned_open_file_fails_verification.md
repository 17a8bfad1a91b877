# A sequencer replica kept an abandoned open journal file, and failed verification

Status: fixed.

Found by: a model tester.

Symptom: After its peers had trimmed the range that it was writing, `journal summary --verify` reported absent events,
and so did its backups.

Cause: Only a start removed the open and tail files of a trimmed range.

Fix: Each trim removes them, once the writer has left them.

Test: `TradeJournalTest.OpenFileOfATrimmedRangeIsRemoved`.

Cost: One listing of the directory for each trim.
