# markers-3: the changelog omitted breaking changes

Status: fixed

Found by: a model tester.

Symptom: `new-generation` without a generation record, `trades export --after` beyond the stream, and an import of a
symbol that starts with `#` had begun to exit with 1, without an entry.

Cause: The changelog was written before those fixes.

Fix: 636880f updated the changelog.

Test: None; only a document changed.

Cost: None.
