# Two copies of every event, repair, and bounded request ids

[journal-files.md](journal-files.md) has since replaced the patches, and limited the two-copy rule to replicas with unapplied entries.

## A hole in both backups

A replica that installed a checkpoint discarded its log and copied the trade journal afterwards. If both backups did
so, only the leader's disk had the range. `LeaderDiskLossAfterBothBackupsLaggedLosesNoEvent` reproduces the loss.

| Option | Result |
|---|---|
| Always copy the journal before the install | Not built. A replaced disk would not vote for as long as the day's journal takes to copy |
| Install once any two journals are durable through the checkpoint (chosen) | With both peers up it costs a round trip and a sync. With one down, the group waits for the copy |

The same reading found a second loss. A journal whose first segment header is corrupt starts after that segment, and
reported the events as trimmed, so a backfilling peer skipped them too. Without a retention limit, a replica now skips
only what both peers lack. With one, it still believes either.

## Repair

| Option | Why not |
|---|---|
| Rewrite the record in place | Each replica delimits its own records, and a lost sector hides several boundaries. The next record's header holds this one's checksum |
| Rewrite the segment | Its last checksum changes, so recovery would discard the segment after it |
| Truncate there and backfill | It discards a good copy of everything later |

None was built. A patch file beside the journal covers a bad payload, a bad record header and a missing first segment
in one way. A scrub finds what no request reads. It reads 9 MB/s, a guess at what is harmless; a busy day's journal
takes days.

The first repair test passed its corruption to recovery instead: no segment had been started after a sync, so
all were scanned and the journal was truncated. The tests now age the segments first.

## Request ids

An id is a caller's string and carries no time, so pruning by trading day would apply an old deposit twice unless every
caller also sent the day. The log keeps 100,000 outcomes, and older transfers' ids go into a Bloom filter, whose errors
are refusals. Other actions skip the filter, so that it can never refuse a kill switch.
