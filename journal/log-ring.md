# A compact log, appended to a ring

## Problem

The log was a mapped file. An earlier study of failovers sampled leaders that were blocked on `mmap_lock` for
300 ms, in a page fault, while the pre-faulting thread held it. An earlier skeleton of the order path counted 60
inter-processor interrupts a second on a CPU that appends to a mapped file, against 1 with a ring.

The format assumed batches. On shared-memory links nearly every order is its own entry, and it then carried a
24-byte record header, a 32-byte entry header, a 4-byte size and a 32-byte channel header, behind a 56-byte Prepare.

A review of storage also found that a failed sync of a temporary file erased the marker and blocked a group, that a
full disk needed a restart, and that a bad sector under a mapping raised SIGBUS.

## The entry

| Option | Outcome |
|---|---|
| Byte offsets as indexes | Simplest, and entries could span datagrams. Rejected: replicas import logs of format 1 from different first segments, so their offsets differ |
| Chain each checksum to the previous one | Needs the predecessor to verify a reordered datagram, and the old chains differ between replicas |
| Seed it with the entry's own history id and index | Wrong: a view's first entry would be valid after any predecessor, so a reader could join it to entries that were truncated |
| Seed it with the predecessor's history id and index (chosen) | Needs no state besides the position |

View, clocks, commit index and responder moved to occasional context entries. An entry adds 12 bytes. The
checksum proves the view and the whole index, so the forwarding header has only a tag and 24 bits of the index:
a 40-byte order travels in 56 bytes, one cache line with the ring's header.

## The ring

The ring is part of the marker, so removing that file still means exactly a power loss.

It keeps an entry until it is synced, not merely written. That costs memory, 32 MiB a replica by default. In return
a failed write or sync loses nothing: the writer truncates to the last sync and writes again. Marker erasure,
permanent disk errors, the pre-faulter, the page reserve and the segment cache all went.

| Option | Outcome |
|---|---|
| A writer thread that polls the ring | No work on the order thread, but truncation becomes a protocol between threads, which the simulator cannot drive |
| One task every 5 ms (chosen) | One allocation and one uncontended lock each time. All state stays on the order thread |
| `O_DIRECT`, as in the skeleton | Not built. It needs aligned rewrites of the last block, and the checker would read from the disk |

In `fsync` mode the writer keeps up to 1 MiB of zeros ahead. A probe of 5,000-byte appends with `fdatasync`,
alternating, three runs of 300 on a machine with a load average over 100, p50 / p99 in ms:

| File | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Extended by each write | 0.65 / 9.2 | 0.37 / 5.8 | 1.00 / 8.6 |
| Zeros written ahead (chosen) | 0.40 / 6.3 | 0.23 / 4.3 | 0.55 / 6.7 |

[An earlier test](fsync-commit.md) in a loaded cluster rejected zeros for their doubled traffic and a higher p99. The
log is now much smaller, and the target is the median. That test has not been repeated.

## Cost

`replication_benchmark` polls three replicas on one thread, with an empty state machine, on the same busy machine.
Each time includes a clock reading and a copying transport, and the leader's includes both backups and its own
apply. No run took a page fault. The first run is the least disturbed.

| Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Leader, ns an entry, 8 a poll | 141 | 383 | 262 |
| Responder, ns an entry, 8 a poll | 79 | 139 | 164 |
| Leader, ns an entry, 1 a poll | 421 | 1,801 | 1,443 |
| Responder, ns an entry, 1 a poll | 248 | 908 | 916 |
| `fsync` commit, p50 in us | 372 | 239 | 317 |

Callgrind counts 319 instructions for a proposal. The profile is flat.

## Wrong guesses

- We let an engine's leader defer 256 KiB. Channels limit their peers at 8,192 unapplied messages, which can be
  128 KiB, so the leader throttled itself. The limit is 64 KiB.
- One step of a long command in each poll is a rate limit on a replica that is polled rarely. With a backlog it now runs more.
- `std::ranges::copy` from a span of `const std::byte` is a byte loop in GCC 12. It was 208 instructions an entry.
- We thought that a refused directory was left unchanged, because the replica checks it first. The simulator's new
  fault showed that a sequencer opened its trade journal before that.
