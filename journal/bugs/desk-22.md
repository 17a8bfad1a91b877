# desk-22: retries during an engine outage disabled the kill switch on every admin node

Status: fixed

Found by: a model tester.

Symptom: After about seven minutes of repeated kills and controls with one engine down, a new kill was not
committed and a deposit did not apply.

Cause: `AdminNode` added a table entry for each attempt, also for a repeat of a pending id, and counted
requests that only waited for an engine towards its admission limit. It also never resent a pending id,
although a sequencer with 4,096 waiting replies answers only a repeat.

Fix: The table has one entry for each id. Only requests without any reply count towards admission. Timed-out
attempts beyond the first 16 are dropped, and a repeat of a committed request is sent again every 8 s.

Test: `AdminNodeTest.RepeatsOfAPendingIdUseNoCapacityAndExpire`; the old table refused its second kill as
full. The cluster test of desk-10 also covers it.

Cost: None known.
