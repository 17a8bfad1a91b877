# Changing a running cluster, and accepting data loss

The options here were compared by reasoning and tests, not by measurement.

## A new generation

| Question | Rejected | Chosen |
|---|---|---|
| Scope | Only the damaged group: the others' channel offsets, fences and counters refer to what it lost | A new genesis for every node. Its fingerprint keeps old nodes out |
| Source | Account service checkpoints: they have no logins, instruments or request ids, so a retried deposit would apply twice | The sequencer's most recent log, continued by any trade journal. Every replayed event is compared with the journals |
| Trades that only an engine holds | Sequencing them: they may have been approved on a lost deposit | Void, and readable in the archive |
| Old request ids | Refusing all: a caller in doubt learns nothing | The genesis carries the outcomes. Transfers that only a trade journal holds are rebuilt from their events |
| Interruption | Writing the genesis last or first: either leaves a state in which a node starts on an empty disk or a rerun skips a generation | The old genesis is renamed first, so no node can start meanwhile |

After a real power loss of all three sequencer hosts, the trade journals ended at 29,440,526, 29,439,232 and
29,435,458, and a gateway had applied 29,469,960. Reading one source took 1.2 to 1.8 s. The logs ended at the same
index, behind the newer journals, so the log alone would have lost at least 5,000 more events.

The genesis had no market state, so a new generation would have reopened a closed day.

## Moving a replica

A replica with an empty disk already recovers from both peers, so a move needs no membership protocol, only a
new address. Two cases were unsafe:

- A node that returned to a former host would find its old journal and marker, and vote. Each move now assigns
  unused paths.
- Moving all three replicas gives three empty disks, which form a new group. `move` requires both peers to be healthy.

## Restart order

Clients fail over to the next gateway. Restarting 24 gateways in ascending order at 1 million orders/s collected
them all on one: 737 disconnects for 42 sessions, and a p99 of 983 ms. Descending order gave 86 and 47 ms. The first
run also restarted the other roles, but its seconds with a p99 over 1 s were all during the gateways' restarts.

## `cluster down` after a full disk

Writing the runbook exposed this. A failed replica cannot record a clean stop, and `down` removed its marker
anyway, which turns a full shared disk into a power loss of the whole group. It now keeps the markers and says so.
