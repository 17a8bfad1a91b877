# What bounds throughput across hosts

Doublings had scaled by 2.8, 1.4 and 1.2. Each figure is one run with 2 ms pacing, unless it says otherwise.

## The machines

Sending to two peers, the 48 machines managed 30 to 395 MB/s. Three runs at 4 or 5 million orders/s each lost exactly one
engine, and its leader's machine sent 51 to 82 MB/s in that test. I first suspected the flow control, and ranked machines
by lost CPU time, which predicted nothing. Ranked by bytes sent, 6 million orders/s ran for 8 s, and the four generators that finished saw no refusal.

| Attempt | Result |
|---|---|
| 1 ms pacing, 24 gateways, 2 million orders/s | p50 15 to 17 ms: an engine's leader gets 24,000 packets a second |
| The same with spinning nodes | p50 14 to 19 ms |
| Spinning nodes, 2 ms pacing | p50 12 to 15 ms |
| Idle-priority busy loops on every CPU, 8 gateways | p50 from 11 to 23 ms |

## Two gateways and one engine

The old build carried 0.8 million orders/s on these machines. At 1.2 million it refused 40% of new orders: the replication
link was full at 57 MB/s, and go-back-N wasted the rest. With [congestion windows](three-hosts.md) it refused 0.2% of requests. All
160 sessions also gave each gateway 43,000 packets a second, so the first doubling looked superlinear; sessions now
follow `--account-count`. On other machines the responding backup, which sends twice the bytes, stopped it near 0.9 million.
Nothing slows requests when only responses back up, so their queue and the checkpoints then grow. That is not fixed.

## Refused proposals

Sixteen channel windows exceed the leader's 2 MiB of uncommitted entries, and each refusal resent a window: a slow leader
received 55 MB/s to commit 35. The limit is now 32 windows. Responses got twice the window, and the first backup is not
paced like a rebuild (141ebc3). The refusals are gone; no gain in throughput could be told from the machines' noise.

## The load generator

- Every shard fetched the whole stream. Now only shard 0 does (ad74e67). The sequencer's backups sent 439 MB/s at
  2 million orders/s with six shards before, and 372 MB/s at 4 million with five after.
- One run reported 3.4 million violations. The checker had read 14.2 of 17.2 million events when its 5 s of idle time
  ran out, because waiting for a slow fetch counted as idle. It now waits while a fetch is in progress.
- With `--instruments`, the generator does not balance the engines, and the busiest had three times the load of the least busy.
- The `scale` profile ran 1.3 to 3.7 s behind: one thread made a system call for almost every order of 1,600 sessions.
  With five threads the send delay's p99 is 28 ms.

## Reconciliation overloaded the sequencer

Runs of 20 s passed at 5.5 million orders/s, but runs of 60 s refused 3% of requests at 4 million and 17% at 3 million. Once the account
services lagged, each background comparison walked its account's chain in the sequencer's journal: 40,000 requests a
second, which kept the services behind and slowed commits until the engines refused orders. Comparisons now use only
retention. The leader then got 1,000 requests a second, and 3 million orders/s ran for 60 s without a refusal. The services still lag.

## Sustained rates

| Gateways, engines; 1 ms pacing | Orders/s | Seconds | p99 | Unavailable |
|---|---|---|---|---|
| 2, 1 | 0.25 million | 60 | 14 to 18 ms | 0 |
| 2, 1 | 0.5 million | 8 | 15 to 18 ms | 0 |
| 2, 1 | 0.5 million | 60 | 157 to 166 ms | 27,000 |
| 4, 2 | 0.8 million | 60 | 23 to 25 ms | 2,850, with holds at their 3 s timeout |
