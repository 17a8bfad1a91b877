# A trade report in 83 ns

## Problem

The design target is 12 million reports/s through one sequencer. `sequencer_benchmark` runs whole replicas with real
sockets and journals, because a benchmark without them would have omitted over a third of the cost.

The host's speed varied by half: the first version's leader took 174, 187, 225, 258 and 273 ns. Compare only within a row.

| Change | Leader's event loop, ns a report | Note |
|---|---|---|
| Batches of 128 reports, a shuffle codec, huge pages, partition bursts, larger service requests | 273 to 180 | One pair. Not measured apart |
| A 16-byte chain head for each account, and two sending threads | 180 to 96 | Different minutes. In the profiles, ledger prefetch fell from 25 to 14 ns, and the sending threads took 50 and 26 |
| `vzeroupper` after each CRC | 96 to 94; backups 87 and 73 to 71 and 77 | Encoding fell from 12% of the leader's samples to 2% |
| Queue sequences for each partition, and gather from the ring (53749bc) | 94, 106 to 110, 102 | No gain, reverted. Gathering was 15% of the samples, routing had been 11% |
| All, alternating | 258, 187, 225 to 106, 94, 141 | 3.9, 5.3, 4.4 to 8.1, 8.9, 6.1 million reports/s. The best run had 85 ns and 10.5 million |

## The ledgers

The samples were on the prefetch instructions, not the loads. I guessed guest TLB misses, but huge pages left them
there. Alone, the same Zipf accesses took 4.3 ns at a stride of 136 bytes and 1.2 ns at 8, so what costs is that journals
and packets stream through the cache. The sequencer needs only the chain head, the owner and `filled` for a report, which
fit 16 bytes.

## A slow SSE loop

The new encoder took 14 ns an event, with samples spread evenly over instructions that miss no cache. ISA-L's
`crc32_iscsi` returns from its AVX-512 path without `vzeroupper`, as `XGETBV` shows. Each SSE instruction then merges
into its destination register, which chains the whole loop. A copy of the loop took 1.1 ns before a CRC, 5.4 ns after it
and 1.2 ns after `vzeroupper`. Every thread that appends to a journal had been in that state. The GMAC library is clean.

## Sending

Backups were nearly as busy as the leader (153 and 130 against 174 ns), so publishing each partition from another replica
could not have gained much, and was not built. Threads below the `Transport` interface leave the state machine
deterministic. There are two, so that a bulk reply never queues before a replication message. They are woken once a poll,
because a futex call for each packet would cost as much as the send.

## What remains

The leader misses the target. Its largest costs are the chain heads (about 20 ns), copies into journals and queues (13),
routing (12), receiving and verifying (10) and CRCs (9, against 5 at a backup). Next I would route on the sending thread,
straight from the event ring. Three replicas here also share one disk and one L3 cache.

One binary crashed at startup. A header had changed during its build, and the node was allocated 16 bytes too small.
