# Independent audit

## Problem

The load generator, `kestrel verify` and the simulator share the product's codecs and client library, so all of them
could share one mistake. A model that wrote none of that code listed the promises (in [docs/audit.md](../tests/audit/README.md)),
wrote another client and checker, and read the safety-critical code. It took the OUCH field layouts from
`src/wire/ouch_layout.h`, as the protocol page directs.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Evidence | Engine logs: the existing checker reads them, and a client cannot | Client traffic and the trade export |
| Order of events | Timestamps, which need synchronized hosts | One process records actions before they start and observations after they end |
| Isolation from other load | A share of the existing accounts | New accounts and instruments, so the record has both sides of every match |

## Results

- `small` with 3 gateways and 1,000 background orders/s, for 85 s on each of the 12 combinations of transport,
  durability and fan-out: 414 faults, 9,275 sessions, 741,536 requests, no violation. The checker compared 94,901
  balances, and found 128,948 orders that had to survive a fence, 38,068 sent to a stale owner and 963 sent in a gap.
  These runs faulted only leaders, and preceded the check for crashes; their logs have no error or assertion.
- `fleet` beside 3 million offered orders/s for 13 s, once for each transport; neither checker found a violation.
  UDP had `engine-kill`, `gateway-pause`, `stream-gap` and `gateway-kill`, and averaged 2.65 million orders/s with 2.7%
  unavailable. Shared memory had `gateway-pause`, `sequencer-kill` and `datagram-loss`: 2.72 million, 0.014%.
- `--config` ran on one host, beside two shards of `kestrel bench`, one of which injected four faults: no violation.
- Builds with a bug from `tests/mutants`, 20 s each:

| Mutant | Caught by |
|---|---|
| `approve_during_gap` | P5 |
| `doubled_report` | P3 |
| `lost_trade` | P1, P4 |
| `lazy_fence` | P1, P2, P4, and gateway assertions |
| `release_withdrawal_on_reply`, `unreserved_balance_decrease` | P1 |
| `accept_stale_epoch` | Only the final probe: no account settled |
| `commit_without_quorum` | Nothing by default, where a backup sends the acks. With `respond_from_backup = false` the run failed by timeout |

## On three hosts

`--config` ran against 6 gateways and 3 engines on three 8-core virtual machines, with the tunneled network and pacing of
[the multi-host runs](multi-host-results.md#measured). Two more machines ran the audit and two shards of `kestrel bench`.
For 5 s without faults, 1.0 million orders/s had no unavailable request, and 1.6 million overloaded the cluster.
Each row is one run. Neither checker found a violation; this mode does not check P5.

| Durability, orders/s, time | Faults | Audit sessions, requests | Load requests | Unavailable |
|---|---|---|---|---|
| `replicated`, 1.0 million, 90 s | A power loss, a 5 s partition and a 3 s pause, each of a different host; then 2% packet loss for 10 s | 738; 41,817 | 90 million | 9.6% |
| `replicated`, 0.5 million, 90 s | The same | 779; 59,521 | 45 million | 2.0% |
| `fsync`, 0.5 million, 50 s | Power loss of all three hosts; a 5 s one-way partition | 439; 29,608 | 25 million | 4.6% |

Availability was worse than with a machine for each node. The causes were not isolated.

- One host's power loss and restart after 4 s caused refusals for about 6 s at 0.5 million orders/s, and 11 s at 1.0 million.
- Clients could still reach the partitioned host, and got `stream_gap` rejects until the partition ended. One shard's
  accepts fell to a quarter at 0.5 million orders/s. At 1.0 million they fell to zero: the majority elected leaders,
  but the sequencer and two engines did not serve while the third host's replicas were `recovering`.
- In the first and third runs, one host had a `recovering` node until the load ended, for over 50 s and about 35 s.

## Faults found by reading

The random runs found none of these. Each has a test in `tests/unit/gateway/administration_test.cpp` that failed first.

| Fault | Cause | Fix |
|---|---|---|
| A withdrawal disabled cancel on disconnect for a dead gateway's account | Its fence replaced the flag before the engine's channel timed out | A fence without a session cancels those orders |
| After a reinstatement, an earlier session beat a login made during the kill | A killed account's ledger names no owner | The sequencer remembers the suspended owner |
| A withdrawal just after a reinstatement ended the only session | The same | The same |
| Repeated kills ended the only session | The gateway took any jump of two epochs for a move | The sequencer decides |

The first fix also needed the same rule in the simulator's model engine. Without it, seed 5694 counted a canceled order
and reported a P1 violation.

## Changed fault tests

| Change | Verdict |
|---|---|
| `OrderHeldByGapIsDecidedOnTheRepairedLedger` loses two deposits | Stricter: it needs both, and asserts that the gap is open |
| The FIX test's `verify_account` waits on a final order at each engine | Sound: its comparisons are exact. The earlier version was never committed, so it could not be compared |
| The liveness steps require the current owner's answer | The condition is stricter. The added first step gives recovery more time, and no safety check changed |
| The exposure check credits an unacked sell replace | **Weaker**: it credited the surplus without any trade, and missed an overspend of 90%. It now credits only trade reports |
| A resent replace may be refused for a gap | **Weaker**: it exempted every replace. It now exempts only resent ones |

## Wrong guesses

- The first checker subtracted restated executions from open quantities that already reflected them: 1,401 false alarms.
- Restarting the missing nodes after each fault also restarted nodes that had failed an assertion, and hid that. The
  `lazy_fence` mutant showed it. An unexpected exit is now a violation.

## After the first audit's last fix

On 394ec11, `scripts/audit --profile fleet --rate 3e6 --duration 13` found no violation on either
transport.

## Second audit

Another model that wrote none of the product repeated the audit after the changes since d4ddabd. It found no violation
and changed no product code. These promises were new, or had no check:

| Promise | Addition | Shown to fail |
|---|---|---|
| An isolated gateway closes its sessions and new logins | `gateway-isolation`, with a login that no other session takes | On a build from before the change: 2 of 2 isolations |
| A lost admin disk loses no answered action's record | `admin-empty-disk`; each answered action must be in `audit list` | On the same build: 8 actions |
| Leadership returns to replica 0 | Checked after the last fault | Only on an altered record |
| A gateway resumes after a long pause | `gateway-long-pause`. The final probe now runs at each audited gateway; the first alone used to satisfy it | Only on an altered record |
| The export stays complete after lost or corrupt sequencer disks | `sequencer-every-disk`, `sequencer-corrupt-trades`, under the existing rules | Only on an altered record |

The first trial of `sequencer-every-disk` installed no checkpoint and copied no event, because the whole log still
existed. The audit now reports those counters, so that a fault that missed its recovery path is visible.

### Small cluster

Each batch is the 12 combinations of transport, durability and fan-out at once, with 3 gateways. The UDP runs added
5,000 orders/s, 64 KiB checkpoint intervals, 1 MiB segments, a 150 ms `leader_timeout` and `prefer_first_replica`.
A run draws 8 to 14 faults, so no combination had every fault.

| Commit | Seconds | Faults, kinds | Sessions | Requests |
|---|---|---|---|---|
| Shortly before 89c04bd | 36 | 135, all 25 | 4,393 | 157,141 |
| e4331bc | 30 | 104, six that kill nodes or damage disks | 3,671 | 91,053 |
| fcd7a96 | 36 | 133, all 25 | 4,372 | 184,393 |

### 3 million orders/s on one machine

`scripts/audit --profile P --transport T --rate 3e6 --duration S --fault ...`, in `replicated` mode. The load generator
also found no violation and no wrong refusal.

| Commit | Profile, transport, seconds | Faults | Audit requests | Load requests | Unavailable |
|---|---|---|---|---|---|
| b513fde | `fleet`, UDP, 40 | `engine-empty-disk`, `stale-snapshot`, `stream-gap`, `gateway-kill`, `sequencer-every-disk` | 38,825 | 120 million | 0.16% |
| b513fde | `pinned`, shm, 22 | `engine-old-disk`, `sequencer-kill`, `gateway-isolation`, `datagram-loss`, `gateway-long-pause` | 24,725 | 66 million | 0.05% |
| b513fde | `fleet`, shm, 22 | `account-service-empty-disk`, `gateway-long-pause`, `sequencer-corrupt-trades`, `engine-partition`, `gateway-isolation`, `sequencer-pause` | 21,621 | 66 million | 0.04% |
| e4331bc | `pinned`, UDP, 22 | `sequencer-partition`, `stream-gap`, `sequencer-empty-disk` twice, `engine-kill`, `admin-empty-disk`, `gateway-pause` | 19,811 | 66 million | 0.50% |
| fcd7a96 | `fleet`, UDP, 22 | `cluster-kill`, `gateway-isolation`, `engine-pause`, `gateway-long-pause`, `datagram-loss` | 17,654 | 66 million | 0.70% |
| fcd7a96 | `pinned`, shm, 22 | `engine-empty-disk`, `stale-snapshot`, `gateway-partition`, `sequencer-old-disk`, `account-service-kill` | 18,551 | 66 million | 0.04% |
| fcd7a96 | `fleet`, UDP, 12 | `engine-empty-disk` four times | 13,156 | 36 million | 0 |

Gateways rejoined the stream six times. In the first run the three emptied sequencer replicas copied 149 million
events, the second took 21 s to become healthy, and the export still matched.

### Separate machines

6e13b14 with `--config`: 8 gateways and 4 engines on 25 virtual machines, with the tunneled network and pacing of
[the multi-host runs](multi-host-results.md#measured). Five more ran the audit and four shards of `kestrel bench`.
2.4 million orders/s had no refusal in a 6 s trial; higher rates were not tried. Both runs ended with every node
healthy, replica 0 leading each group, and no error in a surviving log. This mode does not check P5.

| Durability, orders/s, time | Faults | Audit sessions, requests | Load requests | Unavailable |
|---|---|---|---|---|
| `replicated`, 2.4 million, 100 s | Power loss of the sequencer's replica 0 and an engine's; a gateway cut off for 4 s, another paused for 3 s; a one-way partition of an engine replica; an engine machine replaced | 830; 68,892 | 240 million | 0 |
| `fsync`, 2.0 million, 80 s | Power loss of all 15 replicas; a sequencer replica, an engine replica and a gateway partitioned together for 3 s; a sequencer machine replaced | 692; 50,635 | 160 million | 0.016% |

Both also had 1% loss, 1% duplication and 2% reordering on every link for 4 to 5 s, and an engine's disk limited to
1 MiB/s and 20 operations a second for 5 to 7 s.

### Not explained

- In the first `fleet` run, the round trip's p99 was 294 to 878 ms for five seconds after an engine leader lost its disk,
  partly during `stale-snapshot`. The last run repeated the disk loss alone and stayed within 14 ms.
- In the `replicated` run on separate machines, one of four load shards exited 91 s after the others, without a failure.
- An export of one account reads the whole stream. Nine at once took about 200 s for 107 million events across machines.

### Repeated on b4d6ee0

`fleet` and `pinned`, each over UDP and shared memory, at 3 million orders/s for 15 s: 180 million load requests,
17 faults, no violation and no wrong refusal. The `fleet` UDP run, in which an engine lost a disk and a leader, refused
0.6% of its requests as unavailable; the others refused none.
