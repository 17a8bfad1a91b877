# A failed read is neither corruption nor the end

## Problem

Every store took a failed read for damage, and relied on two peers to repair it. That holds for independent disks. On one
host or on shared storage an error reaches all three replicas, and model testers made each store delete its three intact copies:
the log, the trade journal, the order record and the feed's archive. A replica cannot tell a transient error from a bad sector,
and must still repair the latter without an operator.

## Options

| Option | Result |
|---|---|
| Read again a few times, then discard | Not built: any count has an outage that exceeds it |
| Fail at every read error | Not built: one bad sector would need an operator |
| Rename the doubtful file aside, and continue | Built for the trade journal's open file, and removed. It left a partial closed file, and protected nothing: equal events give equal bytes, so only a hole destroys blocks. For the log it needs a crash-safe way back |
| Wait until a read succeeds or a peer has the data | Chosen |

## Decision

Readers return errors. Code that must get past a bad sector says so with `TolerantReader`, which returns zeros and records the
error. What is missing while an error is recorded is unknown, and each store waits in its own way:

| Store | While the data is unknown | It gives the data up when |
|---|---|---|
| Log, checkpoints and `replica.state` | The replica writes nothing, and loads again | Its own status and both peers' pass the restart rule |
| Trade journal | The builder leaves no hole, and reads again | A peer has supplied the events |
| Order record | The part is a gap, and cannot be archived | Another file has it |
| Feed archive | The chunk is a hole | A peer has supplied it |
| Commands | They refuse the source | |

The log's wait costs no availability: a damaged replica needs both peers' answers to vote again, and a group that fails the
restart rule is blocked. A leader's heartbeat would not do as proof, because two replicas with errors can both hear a deposed leader.
Waiting replicas answer only each other, since an election must not count a status that can still improve.

The price is a permanently bad sector whose data no peer has. It used to become a hole, and now waits for an operator.
