# Order indexes without searches or pauses

## Problem

Matching ran at about 6M requests/s against a target of 10M, and deep books with 400,000 accounts
had an unexplained accept p99 of up to 200 ms.

## The floor

A probe on the 3.2 GHz Zen 5 virtual machine of these runs gave:

| Cost | Within 4 MB | Beyond 16 MB |
|---|---|---|
| A dependent load | 25 ns | 190 ns |
| A prefetched update of a line | 1.1 ns | 7 ns |
| A store that nothing waits for | 0.8 ns | 3 to 5 ns |
| A mispredicted branch | 9 ns | |

Any layout touches about 6.5 lines a request: its input, account, id, order, level, responses, and a
share of a maker. With one mispredicted branch, that is 16 to 55 ns. So extra lines are cheap, whereas
dependent loads and branches are not. The chosen layout touches about 15 lines to avoid both.

## Design

| Index | Before | After |
|---|---|---|
| Price levels | A B-tree for each book, searched up to four times a request | Pages of 64 ticks with a bitmap; the tree holds pages |
| Order ids | A probing table for each account, found through the account | One chained table with linear hashing, addressed by the request alone |
| An account's orders | Its table, sorted on demand | A linked list |
| Links | In the checkpointed order | Derived, so that adjacent orders need no copy-on-write |

[An earlier version](memory-access.md) also had one id table and account lists, and lost. Here list
updates are branch-free stores, and the bucket needs no other load. A page costs 528 bytes, so a book
with every order on its own page uses six times the memory. The engine now needs the tick size.

## Attempts

Other tenants share the last-level cache, and one binary varies by a factor of two. Each cell is the
median and range of 7 or 9 alternating runs of a replay of `engine_benchmark`'s commands; compare only
within a group. "Cold" is ns for a command of 3 requests, with 64 KiB evicted between commands.

| # | Change | ns a request, 20 a command | Cold | Kept |
|---|---|---|---|---|
| | Before | 139 (131-162) | 789 (645-914) | |
| 1 | The new indexes, with one branch-free prefetch loop for each kind of request | 100 (89-122) | 562 (461-849) | Yes |
| 2 | 1 without prefetching adjacent nodes | 130 (90-217) | 598 (534-1,012) | No |
| 3 | 1 without prefetching the bucket's second order | 106 (90-159) | 593 (442-814) | No |
| 4 | 1 with only the first prefetch step | 144 (114-198) | 807 (595-906) | No |
| | 1 again | 115 (99-157) | 839 (480-971) | |
| 5 | Inline paths without a match, one queue lookup a command, a cheaper hash: 878 to 635 instructions | 94 (85-138) | 666 (537-813) | Yes |
| | 5 with 9 and 11 | 93 (73-146) | 667 (562-956) | |
| 6 | Prefetch a taker's second maker | 78 (76-157) | 544 (499-972) | Yes |
| 7 | 2 again | 96 (78-144) | 671 (550-923) | No |
| 8 | Prefetch the response queue | 84 (74-114) | 712 (506-738) | No |

Only 1, 4 and 5 clearly exceed the noise. Attempts 1 and 5 are commit `fb0ec4d`.

9. **New orders and responses of 48 bytes instead of 56**, by bit-fields. That is a tenth of an
   engine's request bytes. Its time was not measured separately. A replace could lose 8 bytes too, but
   is only 8% of requests. A smaller cancel needs a 32-bit epoch.
10. **Compiler options**, on the engine alone. None exceeds the noise.

| | `-O2` | `-O3` | `-flto` | `-march=x86-64-v3` |
|---|---|---|---|---|
| 20 a command | 118 (87-189) | 108 (75-136) | 135 (109-158) | 104 (94-135) |
| 1 a command | 274 (158-354) | 280 (153-350) | 265 (180-371) | 259 (171-378) |
| Cold | 762 (427-970) | 698 (467-844) | 827 (571-937) | 671 (445-902) |

Not built: flat arrays on huge pages, which would save 120 instructions of block lookups. A first
touch of 2 MiB took 7 ms on this machine, so growth would pause.

## Pauses

11. **Copy-on-write of one element instead of 512 bytes.** The first 1,000 commands of a checkpoint took
    1.75 times their usual time with 512 bytes, and 1.44 times with one element (one run each). With
    the old layout they took 3.2 times.
12. **The 200 ms were the checkpoint's buffer.** A background thread prepares it, but only between
    checkpoints. If the state had outgrown it, the event loop allocated and paged in all of it. A
    replica now skips that checkpoint. The first guess, a rehash, was real but took only 3.3 ms.

```sh
kestrel bench --profile pinned --gateways 10 --engines 1 --account-count 400000 --workload deep-book \
  --rate 300000 --duration 6 --seed 1 --set replication.checkpoint_interval_bytes=12000000
```

| One run each | Accept p50, µs | p99 | Maximum |
|---|---|---|---|
| Before, with one leader change | 250 | 21,299 | 127,291 |
| New indexes | 70 | 67,174 | 91,577 |
| New indexes and 12 | 57 | 403 | 10,085 |
| The same, again | 70 | 1,971 | 10,448 |

With the default interval of 128 MiB, an 8 s run did not stall before or after.

`engine_benchmark --benchmark_filter=pauses` has 400,000 accounts and 2.3 million orders. One run each:

| Operation | Before | After |
|---|---|---|
| Longest command of 20 requests, while the books fill | 3.3 ms | 0.10 ms |
| Start of a checkpoint | 0.03 ms | 0.12 ms |
| Closed channel, which scans the accounts | 1.1 ms | 1.3 ms |
| Fence of an account with 173,000 orders | 56 ms | 46 ms |
| Its mass cancel | 93 ms | 72 ms |
| Market close | 1.3 s | 1.0 s |
| Loading a checkpoint, which now sorts the orders | 0.9 s | 1.3 s |

13. **Prefetching the next order of a mass cancel** (`f5b5d82`) gained nothing: 65 ms without it and
    72 with it. The "after" column includes it, and it was removed.

## Result

Three alternating runs of `6069a78` and `f5b5d82`, with nothing else running on the virtual machine:

| ns | Before | After |
|---|---|---|
| A request, 20 a command | 185, 148, 182 | 78, 108, 132 |
| A request, 1 a command | 372, 256, 368 | 172, 144, 373 |
| A cold command of 3 | 876, 880, 990 | 557, 703, 905 |
| A cold command of 20 | 3,154, 3,159, 3,299 | 2,866, 1,672, 3,362 |
| A request in a whole backup, with other changes between those commits | 256, 317, 301 | 163, 143, 201 |

That is about twice the floor's upper value. At 635 instructions a request, the instructions alone
take 50 ns or more.

## What remains

A fence, a mass cancel and the market close still write one message for each order within one command,
and wait for one cache miss for each. Spreading them over commands would let other orders execute in
between, so gateways and the history checker would have to accept a partial result. It was not built.

The `small` profile with two gateways never finished logging in 400,000 accounts, before or after. The
gateways were saturated in `LedgerLoader`, and sessions kept moving between them. The engines were idle.
