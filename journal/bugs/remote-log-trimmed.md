# remote-log-trimmed: a slow load machine loses the engines' logs, and the bench fails

Status: fixed

Found by: a model, in a run of 55 s at 3M orders/s on separate machines, with three power losses.

Symptom: The two of six shards whose machines had 32% and 50% steal exited with 1: "the history is incomplete: ... log entry 142420 was trimmed". Their
clients and the stream were checked. The product is not affected, and no run passes without its check.

Cause: A replica told checkers apart by their account filters. Six shards do not divide 160 logins, so several had equal filters. The replica kept segments only for the
one that had asked last, and each of their queries scanned from the start of a segment.

Fix: A query has a random client id.

Test: `test_replica_keeps_its_log_for_each_of_two_checkers_with_equal_filters`.

Cost: None.
