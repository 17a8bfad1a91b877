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
| Two survivors record that the third is excluded, and then commit only with each other. The intact one has every commit, so it can refill the other from any disk | Not built or modeled. If the third returns and a survivor fails before the exclusion is lifted, the group stops, where today it continues. It exchanges one double failure for another, and needs a new stored state |
| A command by which the operator vouches for the disk | Replacing the lost hosts by empty ones already does that: the restart rule allows one old or empty disk, and the empty one uses that up. It also restores the third copy |

So the rule stays. The replica now reports `blocked` after 5 s with exactly one silent peer, and logs that peer.

## Test

`tests/cluster/test_sites.py` has a network namespace for each site, with round trips of 4 ms between them. It cuts each site's link and power in turn under load, and
compares every acked order and execution with the restatement. Two more cases reboot a survivor, and then return or replace the lost site.
