# Orders do not wait for a stalled disk

At 3 million orders/s the cluster writes 650 MiB/s. A replica's ring held 32 MiB, under a second of its log, and the sequencer's
event loop blocked once its journal was 3.2 s behind. A disk that slowed for a second or two refused up to 246,000 orders. A leader
whose ring was full for 500 ms resigned, and the election then waited for the same disk ([K36](bugs/K36.md)).

## The log's ring

| Option | Memory in `pinned` | Why not |
|---|---|---|
| A fixed ring for 10 s | 7.7 GB, also when idle | Its size must be guessed from the load, and every start pages it in. Not built |
| A sparse ring, populated ahead and punched behind | Small | Every byte of log costs a page allocation, and every punch a TLB shootdown on the order path. Not built |
| A second file to which a thread spills | Small | Recovery and the senders would read from three sources. Not built |
| **A list of slots** | 32 MiB a replica; during a stall, what is unsynced | Chosen |

A table in the marker's header maps each extent of the log to a slot. An append reads one more byte, from a line that changes every
8 MiB. A thread that never touches the disk adds slots 32 MiB ahead of the appends, and removes them afterwards. The whole address range
is mapped once, so growth changes no mapping. A marker of 0.3.1 is the case in which the table is all zeros.

Growth ends 15 s after the backlog began, so the size is in seconds of whatever the load is, and a disk that stays too slow still
causes back-pressure. A backlog is written one extent at a time, so that each sync frees a slot and segments keep their size.

At full speed, the backlogs of 15 replicas took the background CPUs from everything else, and the damage came after the stall. A backlog
is therefore written at 1.5 times the live rate plus 8 MB/s, unless a risk-desk action or a full ring waits for it. That leaves orders
unsynced for longer.

| `disk-stall` at 3 million orders/s | Steal | Refused | Elections | Worst second's round-trip p99, ms |
|---|---|---|---|---|
| `pinned`, full speed, before [the stream's fixes](repair-storm.md) | 0.3% | 238,877 | 0 | 747 |
| `fleet`, likewise | 0.2% | 0 | 0 | 259 |
| `pinned`, full speed | 2.9% | 62,625 | 2 | 4,456 |
| `fleet`, full speed | 3.9% | 0 | 0 | 60 |
| `pinned`, limited | 0.4% | 0 | 0 | 1.8 |
| `fleet`, limited | Very high | No report within 95 s | | |

Each row is one run, and the hosts' noise differs, so the limit's own effect is not isolated.

## The journal

Events that leave the sequencer's ring unsynced move to blocks that the same thread pages in. They are served from there. At seven
times the ring's size the replica stops applying, but its event loop continues, so it still sends heartbeats.

## Elections

A leader resigns for its disk only if both backups have been able to continue for the same 500 ms. That was not enough: after a shared
stall the backlogs drain at different speeds, and a leader that finished last handed over for a slow disk. The writes of one
backlog therefore count as one sync, and the leader gets as long again as its backups were slow.

## What still waits

An election, a risk-desk action, a checkpoint, and a login that needs executions from the journal's account index.
