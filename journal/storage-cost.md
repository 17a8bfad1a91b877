# The CPU and bandwidth cost of journals

## Problem

By estimate, 6M orders/s journal 1.6 GB/s on a disk that writes 1.5 GB/s, and the background threads
cost 3.4 cores per GB/s. In a profile most of that was the kernel's `memset` of new page cache. The
zeroing itself is cheap: this virtual machine returns free memory to its host, so the first touch of
a page faults in the hypervisor.

## Page size and page reuse

Eight `journal_benchmark` processes appended 50 MB/s each. Each row is one run on a shared machine.
Kernel workers are counted for the whole machine, so that column is an upper bound.

| Variant | Own threads, cores per GB/s | Kernel workers | Append p99 us, three processes |
|---|---|---|---|
| 4 KiB pages | 3.44 | 0.45 | 1.3-2.8 |
| 2 MiB pages only | 1.93 | 0.22 | 1.0-1.7 |
| Eviction 32 MiB behind the end only | 3.05 | 0.45 | 1.2-2.3 |
| Both | 1.03 | 0.24 | 1.2-1.7 |

The pre-faulter selects the page size for each 2 MiB block from the append and sync rates, because
a slow or `fsync` journal would otherwise write 2 MiB for each sync.

Failures:

- Evicting on the sync thread cost 1.9 to 2.4 cores per GB/s, against 1.4 on the pre-faulting thread
  (both with a warm-up too short to reach eviction). Freed pages stay in a per-CPU list.
- The microbenchmark's gain did not carry over. In a cluster with 2 engines at 2.7M orders/s,
  `memset` still took 1.0 core. The trade journal was never evicted, a tailing reader's mapping
  pinned the pages that it had read, that reader rescanned a segment at each rollover, and every
  journal started without touched pages. We fixed the four together, along with the encoding below,
  and have no figure for each. With 4 engines at 1.8M orders/s, `memset` then took about 0.2 core and
  all storage work about 0.75, down from about 1.4. The two runs are not the same load.

Not built:

- Recycled segment files reuse nothing until the log is first trimmed, hundreds of megabytes after
  the start, never help the trade journal, and contain stale records.
- A tmpfs ring drained with `O_DIRECT` would also remove the zeroing and ext4's per-block work, which
  is most of what remains. It puts the input of recovery and of every reader in two files.

Eviction makes a restart read the log from the disk. A cluster of 54 nodes with 8.4 GB of files, one
run, was healthy after 6.1 s. Its logs were not at their longest, so we halved
`checkpoint_interval_bytes` to 128 MiB.

## Encoding the trade journal

The input is a trade journal of `kestrel bench`. The LZ4 row is from another run's journal, in blocks
of 16 KiB.

| Encoding | Bytes per event | Encoding ns per event | Reading one event |
|---|---|---|---|
| None | 64 | 0 | Direct |
| LZ4 | 28 | 108 | Decompresses the record |
| Offsets from each column's minimum | 25.5 | 22-23 | Direct |
| Offsets from each column's shared high bytes (chosen) | 27.1 | 11 | Direct |

The sequencer's event loop encodes, so we took the faster of the last two; they share one format.
Decoding takes 29 ns per event. Bit widths instead of byte widths would save a further 15%. LZ4
shrinks engine logs to 54%, but at 2 ns per byte on the order path, so they stay uncompressed.

## Storage's share at 3M and 6M orders/s

`perf record -a -e cpu-clock` for 2 s of `pinned` in the default mode, at d4d585d; one run each.

| | 3M/s | 6M/s offered |
|---|---|---|
| Pre-faulting and eviction, CPUs | 0.29 | 0.59 |
| Syncs | 0.13 | 0.18 |
| Checkpoints, allocation and cleanup | 0.06 | 0.20 |
| Kernel workers, mostly on the CPU with the disk's interrupt | 0.06 | 0.10 |
| TLB shootdowns a second: a gateway; an engine replica | 1; 35 | 1; 55 |
| Page faults on a node's thread | No sample | Two of 10 ms |

A 15 s run at 5M wrote 220 bytes an order, with no append stall and 18 MB unsynced at its end. So 6M needs
1.3 GB/s, about three quarters of the disk.

The two faults were appenders that had overtaken the pre-faulter. It had spent the previous 100 ms on pages
that the host had reclaimed, at 10 ms for each 2 MiB, in competition with the other replicas' pre-faulters.
The likely reason is that eviction follows the syncs, so a slow sync leaves no page to reuse. We doubled the
largest window to 16 MiB and the reserve to 96 MiB together. In three alternating 12 s runs at 6M on a busy host,
major faults on the replicas' threads were 113, 1,651 and 1,712 before, and 11, 297 and 1 after.

Left as it is:

- Those runs were overloaded, and four of the six had append stalls with at most 34 MB unsynced, so
  probably a spare segment was late. We did not confirm that.
- The logins before the load cause up to 12,000 faults on base pages, because the window starts at 1 MiB.
- The checker's reader remaps a segment every 2 MiB, which interrupts each load thread 100 to 250 times a second.
- After large builds, `kcompactd` took 0.8 of a CPU in one run and interrupted every CPU 600 times a second.
