# The cost of a request is its memory accesses

## Problem

The `pinned` cluster was CPU-bound near 2.5M orders/s. At 2M/s, `perf` gave each engine replica about
390 ns a request, spread over functions that execute a few instructions each. This virtual machine
has no hardware counters, so the causes below come from `perf annotate`.

A dependent load costs 5 ns within 256 KB, 20 ns within 2 MB and 190 ns within 16 MB. **The host's
speed also varies**: one `engine_benchmark` binary took 123 to 238 ns a request within ten minutes,
and one `risk_benchmark` binary 15 to 38 ns. Compare only the figures within a row.

## Method

- `engine_benchmark` and `risk_benchmark` use the Zipf traffic of `kestrel bench` at 40,000 accounts.
- `node_benchmark` records every call of each node in a one-thread cluster, then replays one node
  alone. It replaces `gateway_benchmark`, whose peers evicted the gateway's data between calls. Its
  input is cold, unlike a socket buffer, and its replicas write to the in-memory test disk.
- `allocation_test` replays in the same way and counts `operator new`.

## Changes that were kept

| Change | Measure | Before | After |
|---|---|---|---|
| Engine: prefetch a command's accounts, ids, orders and adjacent orders in passes | ns a request, one run | 347 | 218 |
| Engine: responses constructed in their queue, one id table for each account, and prefetch of makers and levels | ns a request, alternating | 321, 262, 227 | 182, 162, 181 |
| Sequencer: ledger prefetch, `AccountIndexMap`, events constructed in place | samples in the cluster, one run | 1,589 | 374 |
| Gateway: prefetch a datagram's ledgers | ns a trade report, one run | 98 | 26 |
| Gateway: `AccountIndexMap` | ns a trade report, alternating | 41, 31, 18 | 18, 8.4, 6.5 |
| The same | ns a request, median on each of four CPUs | 514, 597, 421, 509 | 501, 498, 409, 370 |
| `reserve_heap` | page fault samples in the cluster, one run | 419 | 179 |

The parts of the second and third rows were not measured separately. The client's use of
`ProbingTable`, the gateway's three-line account record and its flattened `route_request` have no
measurement of their own.

**Failed store forwarding hid the gain of prefetching.** Code filled a struct field by field, then
copied it with 16-byte loads. Such a load cannot take its data from several pending stores, so it
waits until all earlier stores have completed, cache misses included. A response was copied three
times. GCC 12 also returns `std::optional<RejectReason>` that way: one load had 89% of the samples
of `check_trading_state`.

**One small table for each account** replaced a global id table and a linked list of each account's
orders. A cancel no longer writes to two unrelated orders, and a busy account's table stays in the
cache. In return a fence or mass cancel sorts the account's orders. A rehash now moves one account's
ids instead of all.

**`AccountIndexMap` subtracts instead of hashing** while the genesis lists consecutive ids, as every
generated cluster does. Other ids use the hash table and keep its two cache misses.

## What failed

| Attempt | Result |
|---|---|
| Huge pages, to save TLB misses | Engine samples 9,348 to 9,218, gateway 3,513 to 3,662: no gain. The reserve stays for its page faults. It also hides a leak of up to its size from the resident size |
| The first engine prefetch, on a global id table in 256 shards (`0339115`) | 211 ns without it, and 404, 366 and 288 with one, two and three passes. That workload had a single book by mistake; with 600 books, three passes took 330 |
| A fourth pass for the maker's id table | 123, 127, 129 ns to 126, 128, 142 |
| `-O3 -flto` for the engine | 126, 128, 142 ns to 135, 148, 146 |
| Flattening the gateway's `on_response` | 299, 300, 291 ns to 358, 274, 307 |

When `allocation_test` found two allocations in the engine, the guess was a growing id table. They
were the job of the journal's periodic sync. The test omits the steps that start one.

## What remains

| At 40,000 accounts | Target | Range of all runs |
|---|---|---|
| Risk check, 8 orders a read | 20 ns | 15 to 38 ns; 40 to 87 with one order a read |
| Trade report | 10 ns | 6.5 to 18 ns |
| Matching, 20 requests a command | 100 ns | 123 to 238 ns; 496 with one request a command, 715 with a million open orders |

This is not the floor. A loop that updates two cache lines of a Zipf-drawn record, and prefetches 16
records ahead, took 2.2 ns with the gateway's record size and 1.4 ns with dense records. So packing
the records would gain little, and the prefetch distance matters: a short batch waits once for each
step of its chain. The engine's chain has four steps, and it searches the level tree twice for a
new order. Untried: keeping the prefetch passes' results for the apply step, an array of levels near
the best price, and prefetching across commands and across the sockets of one poll.
