# Replication with an unsynced journal

## Problem

An fdatasync takes 225 us or more, and the order path has 20 us. So an ack cannot wait for the disk, and a replica
can forget what it acknowledged. Raft assumes that it cannot: the mutant `VOTE_AFTER_POWER_LOSS` in
`models/replication.pml` is that assumption, and Spin refutes it with one fault.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who leads after a failure? | Viewstamped Replication: the next replica in turn, which fetches the best log. Raft: whoever has the best log, with random timeouts | Views have fixed owners, and the replica with the best log skips to its own next view. No log transfer in an election, no split vote, no randomness, and the view number is the whole vote record |
| Election and recovery messages | Separate pre-vote, vote and recovery requests and replies | One `Status` with a nonce. Every decision is a predicate over the latest statuses, so loss and duplication need no cases |
| Where is a commit first known? | At the leader, after two hops. At a backup, after one | Both. Over loopback at 100 MB/s, proposal to apply was 23 to 25 us at p50 on the first backup and 41 us on the leader |
| When does a backup ack? | For each datagram, or for each poll | Each poll: the same when idle, and fewer sends when behind |

Only the third row's options were measured; the others were decided by argument.

## The restart rule

The first rule was: continue from the best log if all three replicas are new, cleanly stopped or intact.
It was wrong in both directions.

- Too lax: two empty disks and one intact replica that lagged would resume with a hole.
- Too strict: kill one replica, trade on, stop the cluster, which removes the markers, and start it. The killed
  replica looks like a power loss, and the group would stay down with nothing lost.

Allowing any one lost tail is unsafe, because one of the two clean disks may be an old copy
(`RESTART_WITH_ONE_LOST_TAIL`). The rule now asks whether the best log provably contains every view in which the
replica could have acknowledged. No replica leads a view again after a restart, so a cleanly stopped leader's
log is complete for that view even if the disk is old. The disk must end in that view
(`TRUST_ANY_STOPPED_OWNER` needs three faults to fail).

## Evidence

Spin, exhaustive, no error; each of the 11 mutants is rejected:

| Views | Entries | Faults | States |
|---|---|---|---|
| 5 | 2 | 0 | 23,641 |
| 4 | 2 | 1 | 782,866 |
| 4 | 1 | 2 | 3,250,532 |
| 3 | 2 | 2 | 6,132,293 |
| 3 | 1 | 3 | 6,986,228 |

The first model had acks and process crashes and did not finish two faults in 40 s. Neither adds a behavior.

The seeded simulation runs the production classes. It never found a lost or diverging commit. It found:

- A replica that failed at every start (seed 243), because it truncated its journal at a record whose
  header was corrupt. It now cuts one record earlier.
- In the logs of those seeds, checkpoint transfers that restarted for each delayed ack of the backup's
  previous process. Such acks are now recognized by their echoed send time.

After both fixes, seeds 1 to 20,000 pass.
