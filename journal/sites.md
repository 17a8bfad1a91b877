# Three nearby sites, and a survivor that restarts

## Problem

Every commit is on two replicas, so three sites survive the loss of one, if each holds one replica. `cluster init` knew only hosts. While a site is down,
a survivor that loses its marker asks both peers before it votes, so its group stops. Could it ask only the other survivor?

## Placement

A site is a label of a host, and not a table of its own, so `add-engine`, `move` and every other command that takes a host entry also takes a site, and one
validation covers them all. A host without a label counts as its own site, which keeps the earlier placement. Two sites are refused, because one holds a majority.

## Rejoining with one peer

| Rule | Spin |
|---|---|
| Recover from the leader alone (`RECOVER_FROM_LEADER_ONLY`) | Rejected |
| Restart from the more recent of two logs (`RESTART_WITH_TWO_REPLICAS`) | Rejected |
| The intact survivor led the last view, the other stopped cleanly in that view, and their logs are equal (`REJOIN_WITH_ONE_PEER`) | Rejected with 4 views, 2 entries and 2 faults. With `HAS_OLD_DISKS=0`, no error in 19 million states |

The last rule has the best evidence that two replicas can give. Its counterexample, with replicas A, B and C:

1. A leads view 1. B stops cleanly, and its disk is copied. B starts, asks both peers, and votes again.
2. A is cut off. B and C elect a leader and commit an entry.
3. C's site is lost, and B starts from the copy.
4. A and B have equal logs and views. They elect A, which overwrites the entry.

A and B store the same in a harmless history, in which B stayed off from its stop on, except that A has answered B once in step 1. That cannot decide it, because
B may also restart with its marker, and then asks nobody.

| Option | Why not |
|---|---|
| Two survivors record that the third is excluded, and then commit only with each other. The intact one has every commit, so it can refill the other from any disk | Not built; [a witness](#a-witness) is the same for the time of one stop. If the third returns and a survivor fails before the exclusion is lifted, the group stops, where today it continues. It exchanges one double failure for another, and needs a new stored state |
| A command by which the operator vouches for the disk | Replacing the lost hosts by empty ones already does that: the restart rule allows one old or empty disk, and the empty one uses that up. It also restores the third copy |

The replica reports `blocked` after 5 s with exactly one silent peer, and logs that peer.

## A witness

No stored state lets a group have all three of these:

1. Any two replicas with their markers commit, whatever happened before.
2. A survivor rejoins with one peer after a power loss.
3. One old disk loses no commit.

Let C be down for any time, and copy B's disk while it runs. Cut A off. By 1, B commits an entry with C, which returns and fails again. B starts from the copy, and A's link
returns. A and B now have what they would have if B had lost power at the time of the copy, so by 2 they continue, against 3. A standing exclusion gives up 1: a partition
that moves from C to A would stop the group.

A clean stop differs, because B knows that it is stopping, and can give up 1 for just that stop. If C has been down for 1 s, or [for 5 minutes after a clean stop](bugs/staggered_stop_needs_last_replica.md), B stores that its next process must not vote
before A has answered it. A counts B's processes, and B stores that count with A's nonce. If the same process of A later reports one more, nothing has voted since, and the disk is
as good as one with its marker. A stores nothing, so its restart only withholds the confirmation.

| Rule | Spin |
|---|---|
| Any higher count confirms (`IGNORE_PROCESS_COUNT`) | Rejected |
| A restarted witness confirms (`IGNORE_WITNESS_RESTART`) | Rejected |
| With its marker, B votes at once (`MARKER_SKIPS_WITNESS`) | Rejected |
| The first design (`VOTE_BEFORE_BOTH_ANSWERS`) | Rejected only with 3 faults. A process of B that A never heard voted in a group restart, and its confirmed successor forgot that view |
| The same, but a replica that is no voter gives that vote only after both peers have answered it | No error with 4 views and 2 faults (14 million states), or 2 views and 3 faults (18 million). With hash compaction, none with 3 and 3, or 2 and 4 (over 100 million each) |

The cost is one case that worked before: C is down, B stops cleanly and keeps its marker, A fails before B is back, and C returns. B and C then wait until A returns or is replaced.

## Test

`tests/cluster/test_sites.py` has a network namespace for each site, with round trips of 4 ms between them. It cuts each site's link and power in turn under load, and
compares every acked order and execution with the restatement. Another reboots both survivors in turn. Two more reboot one without a witness, and then return or replace the lost site.
