# After breaks of an auction's matches, `market prices` timed out or kept a wholly broken auction

Status: fixed before its release.

Found by: a model tester.

Symptom: Without a sequencer quorum, the query waited 3 s for each such row. With 29 breaks and 4 million later reports, it timed out on a
healthy cluster. An auction of 130 matches, all broken, stayed the last price.

Cause: Every query read the stream's position for each row, and searched the journal for each break. Beyond 128 searches the quantity was unknown,
but the price was still used.

Fix: A query reads the position once, and starts no read after 3 s. One search supplies all matches in the next 4,096 events, and the admin node
caches their terms. If a quantity remains unknown, `last` is null as well.

Test: tests/cluster/test_auction_breaks.py. The tester's case of 4 million reports now takes 0.5 s, and has no test here.

Cost: Without a quorum, a query takes 3 s if it needs a match that is not cached. That row's `last` and `last_quantity` are null, as they are
while one search takes more than 3 s.
