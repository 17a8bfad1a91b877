# A replica that lacks CPU time loses its role

## Problem

On [separate machines](scaling.md), both runs at 6M orders/s that refused orders had a leader with 34 to 63% steal time, beside idle backups. Its stalls were
too short for `leader_timeout`. The [slow-link rule](replica-roles.md#a-slow-leader) needs every sample of a second to be late, and uses a clock that omits the replica's own stalls.

## What to measure

A handover costs an election and a resend of every window. If load alone could cause one, an overload would rotate the role and grow.

| Signal | Verdict |
|---|---|
| The age of the leader's input, or round trips among all three | Not built. A leader that is saturated by load looks the same, and its successor would be too |
| Steal time and run-queue delay from `/proc` | Not built. It misses a stopped process, counts the intended sharing of polling nodes, and the simulator cannot drive it |
| **The share of time between two clock readings that are over 2 ms apart** | Chosen, in 4bdc0a38. The clock is read for each datagram, so a queue does not raise it. It costs one comparison for each reading |

A sleeping replica's waits would count, so it asks for a poll each millisecond, but only while its log grows by 640 KB/s. It is awake that often then anyway.

## Thresholds

- **35%, as the median of nine periods of 100 ms.** `cpu-contention` takes 10% in slices of up to 20 ms, and must cause no election. Detection takes 0.5 s.
  In `fleet`, whose leaders share their CPUs, that fault did raise one to 35% and caused a handover, with a longest round trip of 790 ms. So below 50%, the share must last 2 s.
- **Or 65% in each of the last two periods.** A gateway refuses orders after 200 ms of backlog, which a leader with a quarter of its CPU can reach within those 0.5 s. A backup then also reports its last two periods,
  so that a host-wide stall still causes no handover. The group must also have been busy for all nine periods. Without that, two of five sweeps of the risk desk's commands on two shared CPUs had an election,
  and the one whose log was read was such a handover.
- **One backup with at most half of that.** The first version required both, so that the group would not exchange a slow leader for a slow responder. On separate machines, a sequencer
  with 55% steal then led for 24 s beside backups with 1% and 45%. Now the good replica leads, and also responds once both others have been starved for a second. Without that
  second, starvation that followed the responder caused 4 elections and 24 responder changes in the simulator.
- **A backup reports its third highest period.** With medians on both sides, a test in which several replicas lose their CPUs at once had a handover:
  one median crosses first.
- **The existing backoffs bound the changes.** In the simulator, starvation that follows the role causes at most 9 handovers in 60 s, or 12 responder changes in 30 s.
  A leader's backoff now returns to 10 s after it has been fit for eight times its length, because steal time moves between machines within a minute.

## Measurements

3M orders/s in the quick build on 32 vCPUs. The fault stops one process for 15 ms of every 20, for 5 s. Each cell is one run, without and then with the first version, alternately.

| Fault | Profile | Steal | Refused | Longest round trip, ms | p99 of the fault's later seconds, ms |
|---|---|---|---|---|---|
| `engine-slow` | `fleet` | 0.0%, 0.0% | 127,213, **0** | 4,785 with the refusals, **46** | 485 to 1,468, **5 to 6** |
| `engine-slow` | `pinned` | 1.9%, 1.2% | 0, 0 | 176, **39** | 25 to 99, **1** |
| `responder-slow` | `pinned` | 0.2%, 0.2% | 0, 0 | 62, 62 | Under 1 in both |
| `sequencer-slow` | `fleet` | 0.0%, 0.0% | 0, 0 | 16, **85** | 4 to 5, 3 to 4 |

A second `engine-slow` run in `fleet`, with the rule and 0.1% steal, refused 5,033 orders in the 0.6 s before its handover: a gateway refuses after 200 ms of backlog. With the final code and the optimized build, it refused 4,021, and `cpu-contention` caused no election.

The responder's stalls were long enough for the existing lag rule there; only the simulator shows the new one, with shorter slices.

**The last row is a loss.** A quarter of its CPU still sufficed for the sequencer's leader, and its successor shares a CPU with four standbys. The rule knows neither.
Requiring a backlog as well would avoid that, but would wait for the harm; the handover refused nothing.

## What remains

A slow gateway still sets the tail, and a commit still needs one backup, however slow. So does a leader whose host delays its packets but not its event loop.
