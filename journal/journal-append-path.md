# Appending to the journal without stalls

## Problem

Every order is appended to two journals before it is accepted, inside a 20 us budget, and 27
journals write up to 1.2 GB/s together. A store into a shared mapping needs no system call and
survives SIGKILL. But the kernel makes a page writable only on a fault, and write-protects it again
for each writeback.

## Options

`journal_benchmark` appends 2,000-byte records at 25,000 a second for 3.5 s (177 MB, the last 3 s
timed), with a background sync every 50 ms, on ext4 in a 32-vCPU virtual machine. The figures are
the durations of the calls. Each row changes one thing from the chosen design. Other work shared the
machine, and the last two columns include it. Rows with ranges ran three or four
times, the others once.

| Variant | p99 us | p99.9 us | Appender's page faults | Background CPU s | MB written | IPIs |
|---|---|---|---|---|---|---|
| Chosen | 1.2-1.6 | 7.0-8.7 | 11 | 0.52-0.58 | 166-189 | 1,500-7,000 |
| No pre-faulting | 41 | 117 | 37,086 | 0.19 | 242 | 2,700 |
| `fdatasync` instead of a ranged `msync` | 21 | 52 | 35,598 | 1.53 | 403 | 122,500 |
| No `MADV_DONTNEED` before the sync | 3.3 | 16 | 11 | 1.57 | 172 | 108,000 |
| Readahead left on | 2.6 | 14 | 394 | 0.38 | 208 | 3,800 |
| `MADV_HUGEPAGE`, sync 2 MiB behind | 1.1-1.2 | 5.3-6.7 | 11 | 0.41-0.51 | 166-222 | 1,500-2,000 |

- `fdatasync` also writes the pre-faulted zero pages and write-protects them. That undoes the
  pre-faulting and doubles the disk traffic.
- Writeback write-protects mapped pages one at a time, with an inter-processor interrupt (IPI) to
  the appending CPU for each. Unmapping the range first batches them.
- Readahead creates large folios, and a sync that touches a folio write-protects all of it.
- We expected huge pages to remove most of the background CPU. They removed about a fifth. A dirty
  folio is written whole, which would make each commit in `fsync` mode a 2 MiB write, so they would
  need a second mode. That gain did not justify one.

With 27 such processes at once (1.35 GB/s), four sampled processes had a p99 of 1.1 to 1.6 us and a
p99.9 of 6 to 67 us. They were not pinned, and were descheduled for part of the run.

## Choice

Pre-fault a window that follows the append rate, without readahead. Sync by range, 64 KiB or more
behind the end, after unmapping the range. The remaining cost is about 0.18 of a core per 50 MB/s,
70% of it in the pre-faulting thread. Untried: appending to a reused tmpfs ring and draining it with
`O_DIRECT`, which would avoid the page cache but put recovery's input in two files.
[storage-cost.md](storage-cost.md) later reversed the decision against huge pages.

## Recovery decisions

- **Truncation zeroes in place.** Starting a new segment for each truncation would keep files
  immutable, but would need a spare at every leader change, and one corrupt header would restore the
  truncated records.
- **Records chain their checksums.** Otherwise a torn overwrite can leave a new record followed by
  an old one of the same size and the right index. The chain alone is insufficient: appending an
  identical record would revalidate its old successors, so truncation and recovery also zero them.
- **A truncation across segments waits for one sync.** The newest header tells recovery which
  segments to skip, so it must be durably gone before an earlier segment changes.

## A wrong guess

We assumed that `flock` is released by the time `waitpid` reports a killed process. With the lock on
the marker's mapped descriptor, an immediate restart failed in every repetition of the SIGKILL test:
the mapping holds the open file, and evidently outlives `waitpid`. With the lock on a second,
unmapped descriptor, 40 of 40 repetitions passed.
