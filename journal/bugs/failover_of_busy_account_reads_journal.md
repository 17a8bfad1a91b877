# failover_of_busy_account_reads_journal: a gateway's crash cost 250 to 375 ms if it had one of the busiest accounts

Status: fixed, but the peak was not measured again.

Found by: the project's records had one outage of 312 ms among seven; a model reproduced it in 5 of 20 crashes at 3M orders/s.

Symptom: The moved logins were accepted within 100 ms, but a few accounts became ready up to 300 ms later. The sequencers counted 379 journal reads that had timed out.

Cause: A login walks the account's chain back to the client's cursor, in memory, but kept only 512 reports. With more, it read them again forwards, from the
journal. For that, a replica first decodes and indexes its whole open file, on a background thread whose CPUs are saturated at the peak. The gateway meanwhile repeated the query at the
other replicas, which did the same.

Fix: The walk keeps all missed reports if they fit a buffer of `retention_event_count` that a gateway's replays share, and delivers them in pages.
In five crashes at 1.6M orders/s with one seed, the journal's read threads then took 141 ms of CPU time instead of 865. That size never had the long outages, so it cannot show their end.
One crash before the fix did cost 2 s and 2,174 refusals there, at a load average of 161; it was not traced.

Test: `ExecutionLoaderTest.MissedPagesThatFitTheSharedBufferNeedNoAccountQuery`.

Cost: Up to 15 MB in a gateway during logins. Some walks still read single events from the journal, about ten reads for each crash, probably because they start before the account's last match has reached the stream.
