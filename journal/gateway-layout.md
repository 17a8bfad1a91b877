# The memory layout of a gateway's accounts and orders

## Problem

A gateway needed 1,200 to 1,500 ns a request against the minimal path's 800, and with 200,000 accounts a third of the slow orders followed one of its page faults.

## Method

`kestrel bench` in `pinned` on rings, at half size: 3 gateways and 2 engines on 16 CPUs, each loaded as at full size. Runs take 3 s and alternate, with GCC builds,
on a machine whose other CPUs compiled. Times are the gateways' busy ns for each approved order, from the loop's metrics. *Requests* is the part from reading a client's ring
to the end of that batch. `perf record` located the stalls, and the optimized build had the same ones.

## What a request waited for

In `hot-instrument`, with 25,000 accounts a gateway, about 55% of the samples were busy. A request took three dependent misses, in three pages:

| Stall | % of all samples |
|---|---|
| The session's slot, which has the account's address | 3.7 |
| The *prefetch* of the account, and then its lines | 1.9, and 0.6 |
| The prefetch of the order's slot, and then its line | 0.7, and 1.4 |
| The same for a response, after the table of accounts | 2.1 |

The prefetches themselves stalled, so a probe followed pointers through one line of each page of a heap on transparent huge pages. A load took 7, 18, 28 and 169 ns for 1,024, 4,096, 8,192
and 32,768 pages, although 4,096 lines fit the L2 cache. The host therefore probably maps this machine with small pages, which would explain why [huge pages gained nothing](memory-access.md).
A prefetch cannot hide a TLB miss; only other misses in the same short loop overlap it. That entry's conclusion, that packing the records would gain little, was wrong.

Of the page faults, 85% were in the encoding of reports: the logins had used up the heap's reserve of 128 MiB, and the report logs grew beyond it.

## Changes

| For one request | Before | After |
|---|---|---|
| Dependent misses from the session to a new order | 3 | 1 |
| The same to a canceled order | 3 | 2, and the second is in the dense pool |
| Lines of the slot, the account and the order | 1 + 6 + 2 | 0 + 6 + 1, which for a new order is the last one freed |
| Distance between accounts | Over 2,300 bytes | 640 |
| An account's smallest order table | 512 bytes, for 4 orders | 128, for 8 |
| A slot that a growing table moves | 64 bytes | 16 |

- **The reserve** grows by 5 KiB for each account of a gateway's even share, by at most 768 MiB, and only for a gateway that spins or yields.
- **Orders are in one pool.** An account indexes four in its own lines. Beyond about 2,000 they stay in tables by value, so that closing a large book visits none of them.
- **A session's accounts are one array,** so their addresses are computed. The order path no longer reads the slot: the highest received id moved to the account, and the slot's other
  rules apply only before Login Accepted, to a plain client, or after a move. What no ordinary request touches is behind two pointers.
- **A batch prefetches in four short loops:** pages, accounts, indexes, orders.

## Results

The reserve alone, in `hot-instrument`: 20,992 and 19,684 faults in 2.8 s to 0 in each of three runs. A gateway's resident size went from 262 MiB at the end to 376.

The other changes together, against the reserve alone:

| Trace | Requests, before | After | All input, before | After | Accept p50, µs | Round trip p50 |
|---|---|---|---|---|---|---|
| `hot-instrument` | 1,286, 1,258, 1,233 | 1,147, 1,103, 1,031 | 2,486, 2,445, 2,347 | 2,374, 2,368, 2,130 | 6.0, 6.9, 4.8 to 5.8, 6.1, 4.0 | 25, 30, 19 to 27, 27, 14 |
| `requote-waves` | 1,016, 1,029, 1,065 | 791, 918, 946 | 1,903, 1,908, 1,992 | 1,622, 1,862, 1,914 | 2.9, 3.1, 3.3 to 2.6, 2.7, 3.2 | 6.0, 6.5, 6.9 to 5.3, 5.9, 6.8 |
| `cancel-waves` | 937, 1,093, 1,041 | 834, 994, 1,005 | 1,841, 2,035, 1,948 | 1,741, 2,017, 2,048 | 2.8, 3.2, 2.9 to 2.6, 3.1, 3.4 | 6.0, 6.7, 6.0 to 5.7, 6.7, 7.8 |

Requests cost 3 to 22% less, with a median of 11%. Responses and the stream cost more in seven pairs of nine, by 1 to 132 ns, so all input gains a median of 4%. The first two
pairs of `hot-instrument` ran under `perf`. The tails of these runs are the machine's.

`node_benchmark`, in ns a request, as the median of three in each of two alternating rounds:

| | Before | After | The pool alone, without the prefetch of its orders, against its own baseline |
|---|---|---|---|
| `replay_gateway`: 5,000 accounts, batches of 75 | 494, 540 | 505, 537 | 442, 517 against 433, 448 |
| `replay_cold_gateway`: 25,000 accounts, batches of 25 | 809, 862 | 698, 682 | 732, 686 against 830, 682 |

So large batches of few accounts gain nothing: their misses already overlapped. The pool alone gains nothing that these runs resolve. It is kept because
the account's own index needs it; the array and the loops were not measured apart.

## What lost

Each variant was switched on or off at random every 500 µs within a run. The figures are the change in ns an order, in four runs.

| Variant | Requests | Responses and the stream |
|---|---|---|
| Prefetch a response's account when it is read, not with its batch | +2, +1, +6, -4 | -4, -11, -5, -6 |
| No prefetch of the table of accounts after a request | -5, 0, +4, -7 | +45, +43, +43, +50 |
| Prefetch all lines of a session when its input arrives | +3, +5, +8, +1 | 0, +2, +4, -5 |
| Prefetch the account before the request is decoded | -2, -6, -5, -2 | +1, 0, -3, +3 |

None gains 0.5% of a request's cost.

## What stands in the way

The target of 800 ns is missed. Sessions, accounts and orders had only about 400 of the 1,500 ns of a lone request; the rest is the loop, the rings, the channel and the stream.
No instruction of this part now has 1% of the samples. The largest are the account's one miss, and those of the connection and then its session.
No copy or queue was removed: the copies are within the L1 cache, and had under 0.3% of the optimized build's samples each.

Not built: one hash table for all orders, as in the minimal path, which needs a list of each account's orders for a mass cancel, and [lost in the engine](memory-access.md) for that reason.
