# Stalls from checkpoints and catch-up

## Problem

The simulation has no CPU or page-fault cost, so a throwaway probe ran three replica processes on UDP loopback and
real disks: 1,000-byte commands, a 30 MB state, a backup wiped after 7 s and the leader killed after 11 s.
Each figure is from one run on a machine that was busy with other work. Latency is proposal to apply at the leader.

| Observation | Cause | Change | After |
|---|---|---|---|
| The first checkpoint stalled 198 ms, later ones 6 to 8 ms | Page faults of a new buffer | Touch one page of a spare buffer every 100 us, up to `estimate_state_size` | 5.7 ms |
| MTU 1,500 at 33 MB/s: p50 rose from 14 us to 15 ms during a catch-up | Pacing counted bytes, but a small datagram costs a system call. Each long poll earned the credit for a longer one | Charge 4 KiB for each datagram, and cap the credit of one poll | 19 to 80 us, in two runs |
| The leader died during that catch-up, and nothing committed for the remaining 2 s | The only other voter was still paced | No pacing while nothing commits | 0.8 s, to copy the missing log |

At MTU 32,768 and 100 MB/s, the empty backup was a voter after 0.7 to 0.8 s. With both backups caught up, a leader kill
interrupted commits for 53 to 66 ms, of which 50 ms is the timeout.

## What remains

- All replicas copy their state at the same index, because the digest is the checkpoint's hash. For 30 MB that is
  5 to 8 ms every 256 MiB of log: 0.3% of the time at 100 MB/s, visible at p99.9. Staggered checkpoints would not
  help, since the leader's stall alone stops the group. It takes incremental serialization in the state machine:
  see [incremental-checkpoints.md](incremental-checkpoints.md).
- A checkpoint that falls during a transfer needs a second buffer: 30 ms in one run.
- In `fsync` mode, with three journals at 100 MB/s on one disk, p50 was 10 to 15 ms between checkpoints and
  up to 177 ms around them. The probable cause is the 2 MiB window, which carries 100 MB/s only while a sync takes under 20 ms.
