# Reading the code against its specifications

Code and tests shared one summary of the protocols, so they could share its mistakes. A model that wrote none of
the code compared it with the originals: Nasdaq's OUCH 5.0 (revision 1.05), SoupBinTCP 3.00 and MoldUDP64 1.00,
Wireshark's `packet-moldudp64.c`, and the relevant parts of Debian 12's manual pages.

## Mismatches

| Source | Rule | What the code did | Fix |
|---|---|---|---|
| SoupBinTCP 2.2.5 | End of Session precedes the close | Closed the socket at once. With unread input Linux sends a reset and discards unsent output, so a busy client could lose its last reports and `Z`, and then take its accounts back | Half-close, and discard input for up to 2 s |
| OUCH 3.14 | The Mass Cancel answer echoes the request | Omitted the option Side. Both fixed layouts were right | Echoed; byte-level cases for both messages |
| OUCH 3.1 | System Event `S` means that orders are accepted | A login to a closed market got only `S` | `S`, then `E` |
| SoupBinTCP 1.3 | A heartbeat after at most 1 s | Accepted any `gateway.heartbeat_interval` | Refused above 1 s |
| MoldUDP64 | A count of 0 has no message blocks | Before a generation's first event, the trailer followed a count of 0 | A placeholder message |
| fsync(2) | A new name needs a sync of its directory | Missing for the cluster, audit and FIX directories and for an export | `core/directory.h`; a test traces `cluster init` |
| fsync(2) | So does a rename | A new generation archived data directories without one, so power loss could pair the new genesis with old journals | A sync after each rename |
| getrlimit(2) | SIGXFSZ ends the process by default | `kestrel` did not ignore it | Ignored; the write fails with EFBIG |
| stat(2) | `st_size` is the size of regular files only | Read a pipe as an empty file | An error that names the cause |

For the heartbeat there were three options. Silence before the first event would count as a gap at every gateway.
A real first event would shift every sequence. The placeholder has the number before the first event, which no
event ever has, so nothing else changes. A leader that cannot read its last event still sends a count of 0.

## Checked, with no change

| Topic | Behaviour |
|---|---|
| OUCH | Offsets and appendage rules of all 8 requests and the 8 reports in use; option tags; reject and cancel codes |
| SoupBinTCP | Framing, padding, login order, heartbeats only between whole packets |
| Partial writes | Gateway and both clients keep the remainder; file writes loop |
| EINTR | Retried, or an early return. This includes `epoll_wait` after SIGSTOP and SIGCONT, which needs no handler |
| ENOBUFS, EAGAIN | A counted loss for UDP, and a short write for the gateway's TCP |
| ICMP errors | A connected UDP socket returns an earlier packet's error instead of sending, so the send is repeated once |
| accept(2) | A pending network error is retried by the level-triggered listener; descriptor exhaustion backs off |
| Truncation | MSG_TRUNC and MSG_CTRUNC discard and count the datagram |
| SO_TIMESTAMPNS | CLOCK_REALTIME, of the *last* packet of a read. The socket-wait stage is thus a lower bound for earlier orders in that read |
| msync, fsync | A failure is permanent, evicts the cached pages and erases the marker; it is never retried |
| Signals | Blocked before the runtime starts threads, and taken by `sigwait`; the other handlers only set a flag |

Three deviations stay, and docs/protocol.md states each: a blank session name starts a new session, orders for
different engines can be accepted in either order, and payloads are limited to 1,024 bytes.

## Second review

A model that wrote none of it read the changes after d4ddabd to the sequencer, stream, replication, channels, engine,
gateway, storage and transport. It read madvise(2), msync(2) and send(2) again. The OUCH, SoupBinTCP and MoldUDP64
codecs had not changed, so only their callers were compared with the protocol summary.

### Faults

| Fault | How it showed | Fix |
|---|---|---|
| A login refilled the account's message-rate bucket | With a limit of 1 a second, a second login's order was accepted at once | A gateway keeps each account's bucket |
| With a retention limit, a backfill believed one peer's "trimmed", which a corrupt first segment also causes | The new journal began at event 1,025, although the other peer had all | Both peers must say so, or the other must supply nothing for 2 s |
| `kestrel verify` aborted on ten maximal transfers, or about 4,600 maximal orders or trades | Assertions in `Money` | Withdrawals sum in 128 bits; an impossible balance is a violation; larger order sums are an error that names the account |
| The checker capped the sum of withdrawal requests but not that of withdrawals | By reading: past the cap, a pending withdrawal no longer justified a refusal | The same 128-bit sums |
| A busy gateway delays heartbeats by half an interval, so the permitted 1 s broke SoupBinTCP's limit | By reading; the default is 100 ms | At most 500 ms |

Two alternatives were rejected. A bucket that starts empty would also stop a client that moves between gateways, but
it would refuse the first orders after every failover. So a client can still get its limit once at each gateway, and
docs/protocol.md says that each counts separately. Always requiring both peers' "trimmed" would block a lagging
replica, and with it the stream, for as long as the third replica is down.

`CheckpointInstallTest` now drives the install rule through `Replica` with real nodes. It fails if `SequencerNode`
permits every install.

### Checked, with no change

| Topic | Why it holds |
|---|---|
| Sending threads | They copy a datagram when the event loop sends it, so nothing leaves earlier than before. Each has its own random nonce. The destructor drains the queue before the socket closes |
| Skipped checkpoints | An idle applier requests 1.69 times the estimated size every 10 ms, and needs 1.06 times. Skips continue only while the state grows by half during each preparation, or a checkpoint awaits its journal |
| Packed messages | `static_assert` covers the epoch and the quantity, and the gateway validates a quantity before it packs one |
| Engine indexes | No checkpoint contains them. They are rebuilt in order of reference, and the hash seed affects no result |
| Request log | A transfer cannot be part of a batch, so a request's last event decides whether it is one |
| Leadership return | A handover only starts an ordinary election, so it can cost time but no entry |
| MADV_DONTNEED before each sync | On a shared file mapping it keeps the data, also under a concurrent append. No page is locked |
| No MADV_POPULATE_WRITE in `fsync` mode | Blocks are reserved, so a full disk is still an error. A device error on a page fault is SIGBUS, which is a crash |

With a retention limit, the scrub cannot tell a lost first segment from a trimmed one, so it does not repair it. The
simulator produced no unreadable trade record in 600 seeds: only unit tests cover patches.

### Tests that changed after d4ddabd

| Test | Change | Verdict |
|---|---|---|
| Simulator, P5 | Pairs each approval with its request's arrival | Stricter for late requests, but **looser** for one held before a gap, which could be approved during it. Restored; that rule catches the new mutant `approve_earlier_request_during_gap` in 7 of 300 seeds, and the silence rule in 3 |
| `AllocationTest` | Warm-up from 100,000 to 115,000 requests | No allocation on the order path was hidden: at 100,000, all 10 are in the step that starts a journal segment. The warm-up is 100,000 again, and that step is omitted as a sync's is |
| `OverloadedEngineRefusesOrdersAndMergesCancels` | 80,000 to 95,000 orders | Justified by 48-byte requests, but the excess over the 4 MiB limit rose from 6.8% to 8.7%. Now 93,000, or 6.4% |
| `GapRepairTest` | Account services keep running; exact counts; heartbeats are decoded | Stricter. The added waits follow the timed assertions, and only let the counters settle |
| `JoinTest` | The lower rejoin limit, and the checkpoint's field order | As strict: still the limit plus one |
| `LeaderWithoutAcksRefusesProposalsAndAppliesNone` | The bound is the new limit on uncommitted bytes | As strict, for an intended change |
| `SnapshotVectorTest` | No `pop_back`; smaller rows, which grow more slowly | The method is gone. Stricter, because rows now share a chunk |
| `BookPropertyTest` | Ticks of 25, and wide books on even seeds | Stricter; odd seeds keep the dense book |
| `TradeJournalTest`, corrupt record | Also requires the repair | Stricter |
| `PosixDiskTest` | Runs in both durability modes | Stricter |
| `test_retransmitted_order_is_checked_once_and_stays_refused` | Two central operations instead of one | Still an exact count; the second is the intended repeat of a refusal |
| `FleetSharesCpusButNotWithinAnEngine`, `BrokerLoginsCoverEachAccountOnce` | New layouts | Still exact. The first now permits two sequencer replicas on one CPU, which is intended |
| The audit | More faults, an idle account, and a probe at every gateway | Stricter |
| `test_search_brackets_the_highest_sustained_rate` | New; its bound went from 1.15 to 1.2 before its commit | The first bound was wrong: four steps, rounded to 10,000, bracket 120,000 by 110,000 and 130,000, a ratio of 1.18 |
| `LimitsGatewayHeartbeatIntervalToHalfASecond` | 500 ms instead of 1 s | Changed by this review, with the limit |

The other changes add cases or follow a renamed interface. The simulator's message-rate check now spans logins.

### Sanitizers

On ad74e67 neither preset reported anything.

| Preset | Ran |
|---|---|
| `asan` | The unit tests of `channel`, `engine`, `gateway`, `net`, `replication`, `sequencer`, `storage` and `stream`; after the fixes, those of `gateway`, `history` and `stream` |
| `tsan` | Those of `net`, `replication`, `storage` and `stream`. Two runs of `kestrel bench --profile small` with a sequencer crash, `partitioned` fan-out and a retention of 256 events; one of them in `fsync` mode, with a gateway pause |
