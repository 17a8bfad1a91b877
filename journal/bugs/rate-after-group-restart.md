# rate-after-group-restart: the restart of a whole engine group refills the rate limit's bucket

Status: open. An account can get one extra burst of one second, at its first login after such a restart.

Found by: a model tester.

Symptom: 200 orders were accepted in 0.3 s, where the limit allowed 130.

Cause: The engine keeps the time of the full bucket in log time, which jumps by an hour when no replica knows it. The
length of the outage is then unknown.

Fix: None. Wall time would survive the restart, but it stands still after a clock step (K18), and every login would then
refuse orders within the rate. Treating the bucket as empty after a restart would refuse them too.

Test: `test_rate_limit_continues_across_a_group_restart` in tests/cluster/test_engine_stalls.py, marked as expected to
fail.

Cost: None.
