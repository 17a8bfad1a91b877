# remote-log-trimmed: a slow load machine loses the engines' logs, and the bench fails

Status: open

Found by: a model, in a run of 55 s at 3M orders/s on separate machines, with three power losses.

Symptom: The two of six shards whose machines had 32% and 50% steal exited with 1: "the history is incomplete: ... log entry 142420 was trimmed". Their
clients and the stream were checked. The product is not affected, and no run passes without its check.

Cause: Not known. Only the replica that a checker reads keeps segments for it, and for 20 s after its last request.

Fix: None. Use more load machines, or faster ones.

Test: None.

Cost: None.
