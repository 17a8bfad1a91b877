# Three hosts: congestion, catch-up and leaders

On three hosts a power loss caused refusals for 6 to 11 s, and replicas stayed `recovering` for up to 50 s. Sampling
each node's metrics and each machine's CPU and packet counts showed five causes. All runs had 6 gateways, 3 engines
and 2 ms pacing. The machines lost 0 to 35% of their CPU time to their neighbors, so only adjacent runs compare.

## Congestion collapse

At 1 million orders/s the cluster collapsed before any fault. A link carried about 55 MB/s behind a 2 MB tail-drop
queue, and every protocol had a fixed window of 1 or 2 MiB. One leader committed as few as 15 entries a second instead
of 1,700: each loss made a channel resend its window, and the leader replicated the segments after the gap only for
every replica to discard them.

Now both windows halve on loss, down to an eighth, and the leader logs only the header of a segment after a gap
(6df7e27). A purely delay-based window was rejected by reasoning: other flows keep the queue full, and would starve it.

## Catch-up pacing

I expected that 200 MB/s was too fast for the link. It was mostly too slow: credit accrued for at most 100 us a poll,
and a paced backup was polled every 2 ms, which is 10 MB/s. A backlog is now polled without pacing, and gets at most
128 KiB a round trip. That made the nominal rate real on one machine too, where a rebuild's accept p99 rose to 960 us.
At 50 MB/s it was 182 and 275 us (`pinned`, 3 million orders/s). The runs below predate that last change.

## Journal reads on the sequencer's thread

After a power loss, the restarted replica read 23,000 events from a cold journal for a login storm and blocked for 3 s.
It was the only other voter. Those reads now run in the background (5978406).

## Leaders collect

Two faults left all four leaders on the slowest host. Resigning would not help, because a tie goes to the next
replica in rotation. The leader now stops proposing and tells replica 0 to stand (faa79c7).

## Clients of a gateway that is cut off

| Option | Verdict |
|---|---|
| Clients leave after repeated `stream_gap` rejects | In a sequencer outage all would leave, could not log in, and could no longer cancel |
| Gateways ask each other whether a group is up | Would also cover one broken link, but needs a new protocol. Not built |
| The gateway closes its sessions when every group is silent | Chosen: it can then do nothing for its clients |

## Results

At 500,000 orders/s: a power loss of 4 s, then a partition of another host for 5 s. The changes were mostly measured together.

| Build | Machines | Unavailable | Longest `recovering` |
|---|---|---|---|
| Windows and catch-up only | First set | 0 for the power loss, 0.64 million for the partition (the journal reads) | 3 s |
| Also background reads and leader return | The same, with 30% of CPU time lost: overloaded before any fault | 1.2 million; 0.65 million with 8 ms client batches | Over 35 s, on one full link |
| Original | The same | 1.7 million | Over 35 s |
| All changes | Second set | 0 for the power loss, 0.32 million for the partition | 4 s |
| Original | The same | 1.4 million, for over 20 s | 19 s |
| All changes, a partition alone | The same | 0 | |

The refusals that remain come from clients that never move back, which is not solved. 1 million orders/s is beyond
what two of these hosts can carry, and was not repeated.
