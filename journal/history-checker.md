# The history checker

## Problem

Every benchmark run must be verified, at millions of orders a second, on a machine with no spare core.
The checker must catch an overspend of 0.0001 and never raise a false alarm. Its three sources (client
messages, the stream, the engines' logs) have no common order, and no clock can give them one.

## Where to evaluate P1

| Option | Outcome |
|---|---|
| Replay the engines' logs through a second matching engine | Not built. It doubles the matching work, and eight logs have no common cut: a cancel at one engine and the order that it funds at another can be read in either order. |
| Compare at the end, or at each balance answer | Kept as an extra check. Alone it misses an overspend that is canceled, and trusts the gateway's `reserved`. |
| Follow the order of one session's reports | Chosen. A gateway reports a release before the ack of anything that the release funds, so each prefix of the reports is a cut that must fit the balance. |

Three releases reach a gateway on the stream, and so can bypass the session's order: deposits, day roll and a
buy's price improvement. An excess is therefore only recorded at first. It becomes a violation when the stream
shows a trade of that order or a later one, because the approval preceded that trade. Day roll is treated as a
deposit of the day's fills, so an execution never has to be assigned to a day.

The general rule: evidence may arrive in any order, and a verdict waits for causality or for the end of the
history, never for a timeout. Each unit test runs twice, with the logs fed at once and with the logs fed last.

## Moves

An account's view follows its latest restatement. The first design applied restated reports as they came. That
is wrong for two reasons that the client library showed: live reports of one engine are mixed with the
restatement of another, and an unfinished restatement is repeated by the next session, which would look like
doubled executions. The checker now buffers until the end marker, as a client does.

Random trading with about 100 moves a second on a real cluster found one false P4 alarm, in 5 of 16 runs. The
checker took a partial cancel in doubt as a floor on the open quantity, but missed executions may follow the
cancel. It now subtracts them from that floor.

## Cost

`history_benchmark` feeds one shard and the router on one thread, with Zipf-skewed accounts. An item is a
client message or a log record; there are 3.3 for each request. The figures are the range of three alternating
runs on a 2.6 GHz EPYC. Other jobs kept the load average near 25 on 32 cores, so they are noisy.

| Version | ns per item, 5,000 accounts | 40,000 accounts |
|---|---|---|
| Apply each message at once | 194 to 244 | 211 to 346 |
| Batch 32 messages; prefetch accounts, then orders (kept) | 109 to 117 | 141 to 181 |
| Also force `consume_value` inline (not kept: within the noise at 40,000) | 102 to 109 | 119 to 167 |

The goal was tens of nanoseconds, and it is missed: 3 million requests a second cost a little over one core,
spread over the load threads. The wrong guess was that a sorted vector for each account would keep lookups in
cache. It does for busy accounts, but the long tail pays several dependent misses a message. After batching,
about 40% of the checker's time is decoding OUCH and copying the result; a tap that passed decoded messages
would save part of that. [load-thread-cost.md](load-thread-cost.md) has the later work, on a real cluster.

Memory stayed at 201 MB through the last two minutes of a run of over 100 million requests. Closed orders leave once they are found in
a log, and executions once both sources have them. A ring of trade reports (at most 128 MB) lets the replay go
back to the sequence of a lagging answer.

## Reading live logs

A killed replica, a deleted directory and an idle group look the same to a reader. So the reader does not detect
failures: it opens the next replica whenever its own stops growing. At the end of a run it reads until the logs
explain everything that clients saw, and reports a violation only after 5 s without that.
