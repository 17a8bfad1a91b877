# One exactly-once channel for every link to a replica group

## Problem

Four links need ordered, exactly-once delivery that survives a leader change: gateway to engine,
gateway to sequencer, admin node to sequencer, and engine to sequencer. The starting design gave
them separate mechanisms: channel sequence numbers keyed by a gateway incarnation that the sequencer
issues, per-engine trade sequences, and "resend until every engine has replied" for the kill switch.

## Options

These were compared by reasoning, not built side by side.

| Question | Rejected | Chosen |
|---|---|---|
| How many mechanisms | One for each link: three retransmit timers and three kinds of deduplication to get right | One symmetric channel. An end is a queue of unconfirmed messages and a received offset; at a group that pair is replicated state |
| What the log holds | One entry for each order: the leader must track proposed offsets apart from committed ones, and rebuild them after an election | The datagram as received. Duplicates and gaps are discarded when it is applied, in the same way on every replica. Loss costs some useless entries |
| Telling gateway processes apart | An incarnation from the sequencer: an engine channel could not reopen while the sequencer is down, and a reset would need a second handshake | The client opens a session with a nonce and the session number that it replaces. That compare-and-swap makes a delayed duplicate harmless. A grant is answered only on that session, so an epoch reaches one process |
| Tail loss | Resending data on an adaptive timer: a spurious timeout under overload doubles the log traffic at the worst time | An empty probe every 6 ms. It shows the receiver a gap, and the gap report causes the resend. A spurious probe is one small entry, so there is no round-trip estimator. Probes go to all three replicas, which also finds a new leader |
| Repeated gap reports | A hold-off timer, which again needs the round trip | A round number that rises with each rewind. Reports of an earlier round are ignored |

A gateway's timeout or overflow closes its channel through a committed command. A check inside
the apply step would have been shorter, but replicas with different settings would then diverge.

## What went wrong

- Responses were first stamped with the clock reading of the poll that applied them. That reading
  precedes the commit, so accept latency would have left out the engine's own work. `Node::on_flush`
  now takes a second reading after the poll.
- A stale-epoch reject did not mark its request as answered, so the gateway could not tell a
  rejected order from a rejected cancel.
