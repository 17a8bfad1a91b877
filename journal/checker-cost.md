# A cheaper checker, on several hosts

## Problem

At 6M orders/s the checker took 653 ns an order and its log reader 107 to 160, which [filled the background CPUs](capacity.md).
Across hosts it skipped the engines' logs, and shard 0 could not fetch the whole stream in time.

## Cost

`kestrel verify` of one history (4.0M requests, 8,000 accounts, the quick build), in user seconds of three alternating runs on a
busy host. About 0.5 s of each reads the files. Every version printed the same result.

| Step | Before | After |
|---|---|---|
| Prefetch 3 to 8 lines of an account instead of 13 to 20; interleave the prefetches with the checks; bound the order search from both ends | 2.17 to 2.19 | 2.06 to 2.11 |
| Also correct the order hint | 2.32 to 2.44 | 1.91 to 1.94 |
| The same, both on huge pages | 2.21 to 2.76 | 1.75 to 1.98 |

I expected the first step to halve the misses. It gained 5%, and the profile still showed misses on the account and its order in
exactly two messages. `read_order_hint` looked for UserRefIdx in a message's last three bytes, but since the CommitTime option follows it, every Enter and
Accepted had prefetched account 0. The client library shares that function. No test noticed, because a hint cannot change a result.

In a running cluster at 0.6M orders/s on four overloaded CPUs, the checker's threads took 963, 842 and 857 ns an order before, and 548, 519 and 475 after.

The log reader's 315 to 785 ns there were mostly waste. It took 50 ms without growth for a failed replica and opened the next, which decodes up to a
whole segment, and it reread the journal's incomplete block every millisecond. With 200 ms and 4 ms it took 266 (one run).

| Not done | Why |
|---|---|
| Sort 20 ms of input by account | It would halve the 20 cache misses an order at best, and the execution matcher and the stream's position depend on the order among accounts |
| A ring of executions, indexed by match number | Executions that stay unpaired need a second table |
| Compact decoded messages from the load threads | It moves the decoding to the threads whose delay counts in the round trip |

What remains is about 2,400 instructions an order in the quick build, with no function above a fifth.

## Engine logs across hosts

| Option | Verdict |
|---|---|
| A tool on each engine host that sends finished records | It needs a port and a start of its own, and the rules' state (stamps, controls) would be lost at each change of replica |
| Check the logs after the run | Engines trim within seconds, and the checker would keep every order until then |
| An HTTP route of the replica that omits other shards' requests | Chosen. The rules stay in the checker, and any replica can continue at any index |

The replica that neither leads nor responds serves it, for 41 ns an order and shard. The first version lost a log at 2.6M orders/s: that replica's machine had
56% steal time, the reader fell behind, and the segment was trimmed. The replica now keeps a reader's segments open.

## Pairing across shards

| Option | Verdict |
|---|---|
| Shard 0 fetches the whole stream | One more copy on the sequencer's links. Kept for `--history` |
| Sums of hashes that cancel across shards | Needs a merge of all shards' results, names no match, and checks neither phases nor match numbers |
| A sequencer replica checks its own journal | Chosen: the same `StreamCheck`, and no bytes on the network |
