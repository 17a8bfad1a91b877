# Bounded steps in the sequencer

## Problem

An import hashed, checked and applied 100,000 rows in one command, and `day start` walked every account.
A replica sends no heartbeat meanwhile. The target is no step over 1 ms with 400,000 accounts.

## Design

A request is a cursor over phases (hash, dry run, apply, reset), and a slice does 64 units of work ([256 below](bugs/poll_runs_256_slices.md)). No later
command starts until it ends, so results do not depend on the slice size. Batches, request ids and changed
reference data are in copy-on-write vectors, so a checkpoint does not copy them at once either.

## Hash tables were the remaining stall

`admin_benchmark` imports 400,000 accounts with scattered ids, rolls the day, fills the request table and takes
a checkpoint. It measures the thread's CPU time, without the trade journal, on a machine that was fully loaded.
Each cell has the longest step of three runs, in ms.

| Shards for accounts | Shards for request ids | Shares | Import | One request, of 3.6 million |
|---|---|---|---|---|
| 16 | 512 | Equal | 1.20, 1.21, 1.22 | 0.91, 1.33, 1.34 |
| 64 | 2,048 | Equal | 1.29, 2.53, 1.56 | 0.88, 1.02, 1.91 |
| 64 | 2,048 | Spanning a factor of 2 | 0.58, 0.18, 0.29 | 0.78, 1.58, 0.86 |

More shards alone did not help, which was a wrong guess. Equal shards reach their load limit together, so one
slice rehashes several. Unequal shares spread that over the whole doubling. The outliers of single requests did
not follow the shard size, and their cause was not found; their median is 1.6 us.

In the last configuration, the longest step of `day start` was 0.12 to 0.30 ms, and that of a checkpoint 0.33 to
0.48 ms.
