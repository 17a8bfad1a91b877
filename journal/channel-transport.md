# Transport out of the log, relays, and evidence between groups

This replaces the choices "what the log holds" and "repeated gap reports" of [channels.md](channels.md).

## Problem

| Fault at cb9feb4 | How it was known |
|---|---|
| Each datagram was a command with a 32-byte header, also probes, duplicates and heartbeats. Confirmations were byte offsets, so the log's meaning depended on the sizes of responses | An earlier review of the storage code |
| Go-back-N discarded what arrived out of order. With 20% reordering, round-trip p99 rose from 12 ms to as much as 18 s | An earlier study on six machines |
| A leader or responder that reached its replicas but not its peers stopped the group for as long as the fault lasted | The same study |
| An engine restored from an older copy served again. An account executed 6,000 against a balance of 4,000 | Reproduced in an earlier study |
| A queue that exceeded 64 MiB closed the channel, so one large login disconnected every client of a gateway | Reproduced with 1.5 million orders |

## Options

These were compared by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| A peer cannot reach the leader or the responder | Hand the role over when most peers complain. It needs a threshold, leaves a minority unserved, and two gateways with different broken links would move the role back and forth | Relay through another replica. The path belongs to one sender, so it costs the others nothing. Backups relay to their leader, so this also replaces leader discovery |
| The same, for output only | Let the peer subscribe to a second responder. Between two groups, three replicas would each hold a different opinion | The responder relays through a member of its own group |
| Who judges a peer's evidence | The leader, on arrival. A replaced leader, or one that applies later than its responder, would stop a healthy group | Every replica, when it applies the logged confirmation. That entry follows everything that the peer can have seen |
| Which position a group presents | Its newest entry. Logging the peer's position moves it, so two idle groups would log each other's positions without end | That of its newest entry other than a confirmation |
| A restored group overwrites the evidence against it | Keep every position ever seen | A group presents no position until the peer's evidence is checked in the current view |
| Whom a restarted sequencer waits for | All engines: a dead one would block the kill switch for good | All for 2 s, then any one. Each engine refreshes its evidence every heartbeat, and a late one is checked before its first message |
| Numbering across the upgrade | Convert byte offsets to counts at each end. The receiver does not know the sizes of what the sender still holds | Both ends restart at 0. The first confirmation carries the old offset, and the sender drops that prefix |
| Syncing risk-desk actions | A commit that waits for the sync, which delays the trades behind it | Only the reply waits |
| Queue memory | One buffer, which copies a backlog when it grows and never shrinks | 32 KiB blocks with an index of offsets, so a count maps to an address without a scan |

## Accepted timestamps

They were the send time, or a mark up to it, so a resend or another channel's pacing reordered them. The
entry's time would follow the log exactly, but it precedes the commit and would understate accept latency.
Each replica now stamps a message once, after applying it, with a clock that never decreases, and resends
keep the stamp. Stamps from one responder follow the log. Across a change of responder they never
decrease on one channel, but between two gateways they can differ by the two replicas' lag and clock offset.

## Measured

All on one busy machine.

| Check | Result |
|---|---|
| 100,000 orders/s, responses delayed by 5 ms, 20% of them reordered | Round-trip p99 of 18 ms, against 25 ms in the run without reordering; no refusal |
| Instructions in this layer for one unbatched request, summed over the client, three replicas and an idle second group | 3,209 at first; 2,531 after the direct path skipped relay validation and an empty reorder buffer |
| 2,500 simulator seeds | 733 kept a link or a host's links broken, and 160 restored a group. None failed for that |

## What went wrong

- Input that an output backlog had delayed was released all at once, and queued three large answers
  together. It now enters one segment at a time.
- With broken links left in place, the simulator showed that relaying channels is not enough: a gateway
  that the sequencer's leader could not reach never got the trade stream. Subscribers now follow a backup.
- The leader's and the responder's metrics were registered when a replica took the role, which aborted
  tools that read them from every replica.
