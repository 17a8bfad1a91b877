# K21: one large account's login stalls other accounts at its engines

Status: open, for the gateway and the engine. It is a delay; no answer is wrong and nothing is lost.

Found by: the project's records; a model tester reproduced it.

Symptom: While an engine restates 500,000 orders for a login, other accounts' orders wait over 200 ms. A gateway also
drains a long hold queue, and scans a book for a held Mass Cancel, in one step.

Cause: A fence takes effect at one log position, so the engine applies no later entry until it has restated the whole
book.

Fix: None. The stall was measured, to look for a local cause. On a busy machine, a login with 500,000 orders took about
100 ms of CPU at the engine and 200 ms at the gateway. A bystander waited 253 to 357 ms at that gateway, where its
answer follows the restatement in the channel, and 53 to 179 ms at another (three logins each). No function has over 11%
of the profile, so only paging can help, and it would have to follow the gateway's progress. Restating in pages between
other commands needs each order to be restated before its first change, and so a cursor and a mark for each order in the
checkpoint. That is a new stored format and a new replicated rule, for a gain in latency only. A session is now paused
above 1,024 held requests that advance, which shortens those queues.

Test: `test_engine_serves_other_accounts_while_it_restates_a_large_book` in tests/cluster/test_engine_stalls.py, marked
as expected to fail.

Cost: None.

Benchmark: the row `huge-books` of `benchmarks/fault_table.py`.
