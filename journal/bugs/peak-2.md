# peak-2: `kestrel bench` failed with "log entry N was trimmed" at peak load

Status: fixed.

Found by: a model tester, in 3 of 11 runs of the fleet profile at 3 million orders/s.

Symptom: The run ended with "the history is incomplete", so its later orders were not compared with the engines' logs.

Cause: The checker runs at a low priority, and its log reader pauses when the checker lags. Meanwhile the engines trimmed
the segments that it had yet to read.

Fix: The reader opens every replica's segments every 50 ms, also while it is paused, and closes each once it has read
past it. A trimmed or deleted segment therefore stays readable, and no file outlives the process.

Test: `RetainingDiskReaderTest`. A patched build paused the reader for 8 s, with 1 MiB segments, 50,000 orders/s and an
engine crash. Without the fix the run failed as above. With it, the run checked 491,500 acks across 91 checkpoints.

Cost: The disk space of the unread segments is freed later.
