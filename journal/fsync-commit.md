# Commit latency in fsync mode

## Problem

`kestrel bench --profile pinned --durability fsync` was overloaded at 1M orders/s: accept p50 was 115 ms,
and at 2M a third of the requests were refused. The cluster needs 220 MB/s at 1M, and the disk writes
1,700 to 1,900.

## Roofline

The disk is one virtio queue with a write-back cache and no FUA, under ext4 without a journal. A 4 KiB
write and `fdatasync` take 0.19 ms for one writer and 0.72 ms for each of 24. An entry waits for half of
the sync in progress and then its own, so twelve replicas cannot commit in much less than 0.8 ms under
load.

With 28 other vCPUs spinning, as in `pinned`, one `O_DIRECT` writer's commit p50 / p99 rose from 0.30 /
0.58 ms to 0.53 / 7.2 in one run. We suppose that the hypervisor's I/O thread competes with the vCPUs.
Much of the cluster's p99 is therefore outside its control.

## The cause

We suspected metadata commits and the windows of uncommitted entries. A profile showed something else:
73% of the sync threads' time was in TLB shootdowns. Writeback write-protects each mapped page with its
own interrupt. Background syncs already unmapped their range first, but syncs near the tail did not, to
spare the readers a fault. A slow sync makes the next one larger, so the cost never amortized.

## Ways to write

A throwaway probe ran twelve processes. Each appended 2,000 bytes every 50 µs (480 MB/s in all) with
group commit on a thread confined to two shared CPUs. One run each; times from append to durable, in ms.

| Method | Unwritten extents: p50 / p99 | CPU µs a sync | Written extents: p50 / p99 | CPU µs a sync |
|---|---|---|---|---|
| Mapping, `msync` | 106 / 310 | 5,957 | 103 / 259 | 6,187 |
| Mapping, unmap, `msync` | 1.6 / 3.3 (chosen) | 114 | 0.89 / 2.9 | 81 |
| `pwrite` by the appender, `fdatasync` | 1.7 / 3.5 | 79 | Overloaded: 129 µs an append | 59 |
| `O_DIRECT` and `O_DSYNC` | 1.9 / 4.6 | 73 | 0.87 / 1.7 | 40 |

- Once the range is unmapped, `O_DIRECT` has no better median. It would need a second copy of the tail
  for readers and for recovery after a process crash, so we did not build it into the journal.
- Written extents save the inode's write, and nearly halve the median.
- Eight CPUs for the sync threads were slower than two (2.6 ms against 1.6).

## In the cluster

Commit 3c80487 has the variants behind `KESTREL_X`. Accept p50 / p99 in ms, from 2 s runs on 32 vCPUs.
The first three rows are single runs, and the host's load moves a single run by a factor of two.

| Each row adds to the previous | 300,000/s | 2M/s |
|---|---|---|
| d4ddabd | 8.7 / 47 | 400 / 1,101 |
| Unmap before every sync | 5.0 / 23 | 9.9 / 52 |
| 20 ms of lag tolerance for the responding backup | 2.7 / 10 | 5.5 / 26 |
| The same, median of three alternating runs | 2.3 / 11 | 5.5 / 25 |
| No pre-faulting, likewise (chosen) | 2.0 / 4.9 | 2.7 / 8.6 |
| Write zeros ahead of the appends, likewise | 1.5 / 9.0 | |

- The leader changed the responding backup whenever it lagged by about 1 ms, which in this mode is normal.
  That caused 16,296 channel rewinds in a 3 s run, and none afterwards.
- Pre-faulting base pages took 1.2 of the two background CPUs at 2M. The replicas now spend a tenth of their
  own CPUs on faults, and a sequencer's CPU up to a quarter. The variant kept huge pages for the trade
  journal; the final code uses base pages for both journals, with 2.2 / 4.6 and 3.1 / 13.
- Writing zeros ahead lowers the median by a quarter, but doubles the disk traffic and raised p99, so it
  lost. It may win on a file system whose metadata commits are dearer. Recycled segments would avoid the
  extra writes, but recovery and corruption detection rely on zeros after the last record; not built.

Single runs that showed no consistent gain:

| Variant | 300,000/s, without and with | 2M/s, without and with |
|---|---|---|
| Huge pages for the trade journal | 2.7 / 10, 4.2 / 15 | 5.5 / 26, 9.4 / 60 |
| A 100 µs scheduler slice for the sync thread | 4.2 / 15, 6.0 / 26 | 9.4 / 60, 5.1 / 14 |
| At least 4 ms between the sequencer's syncs | 5.9 / 18, 2.9 / 8.6 | 3.7 / 17, 3.6 / 11 |

The last did not help at 1M (3.6 / 13, 3.7 / 15), and it delays the trade stream.

## What remains

The median under load is 2.2 to 3.1 ms, against 1.6 for the same method in the probe and 0.87 for the best
method, both with most CPUs idle. A commit needs the slower of two syncs, and each sync is three serial
requests: data, inode and flush. What a commit promises is unchanged: the same `msync` covers the same range.
