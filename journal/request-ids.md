# Exact request ids

## Problem

The sequencer kept 100,000 outcomes. After that many later requests, a repeated `reinstate` lifted a newer
kill, and a repeated `day start` granted the balance again. Older transfers were in a Bloom filter, which
refused one new deposit in 600 after five million. Ids were 64-bit hashes.

## Options

Unlimited free-text ids, exact answers and bounded memory cannot all hold.

| Option | Result |
|---|---|
| A larger ring | A forgotten id still applies twice |
| A filter for every action | False refusals grow without bound |
| Dated ids that expire, and a capped table for the rest | Chosen. An outcome is dropped only when its id is refused |

The key is the old 64-bit hash plus an independent 64 bits. A converted outcome has only the first half and
matches on that, so a retry across the upgrade gets its outcome. The hash of the arguments covers the same 80
bytes of each request as before, for the same reason.

## Expiry does not trust one clock

Expiry by the log's time was the first design. That time never decreases, so one leader whose clock jumped a
year ahead would have expired every generated id for a year. An id now expires when one that is more than 30 days
newer completes, and an id dated after tomorrow counts as undated. The caller's clock and the leader's must both be
wrong to expire anything early.

A cursor that probes a few slots for an expired one on each insertion was rejected on paper: every pass over
the live entries appends, so the table never stops growing. Dated slots form a linked ring instead, and an insertion
reuses the oldest slot if it has expired.

The tables are copy-on-write, so a checkpoint does not copy them at once. sequencer-steps.md has the step times.
