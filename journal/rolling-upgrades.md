# Rolling upgrades

Every release through 0.4.0 needed a stop of the whole cluster: packets needed an equal protocol version, a leader logged its newest
rules at once, and `replica.state` changed its version at the first start.

## One number

`RuleVersion` now also selects message and file formats. A second range, of protocol versions, would need a table of valid pairs, and
gains nothing: a node must keep every old rule anyway, to replay logs. So a release runs under every version from 3 to its newest, and
releases can be skipped. `kProtocolVersion` remains for a change that accepts a stop.

## Who decides

| Option | Verdict |
|---|---|
| Each group activates once its three replicas are new | An engine's new output would reach old gateways, and one group's activation would end the way back unannounced |
| A command checks every node over HTTP, and then activates | An operator who forgets it stays on old rules. The check would be outside the simulator |
| Nodes report their versions periodically | Traffic for ever, and a report outlives its process: a node that went back would still count |
| **The sequencer's leader polls, only while it has a newer version** | No traffic otherwise. Only answers of one 500 ms round count together |

An automatic activation ends the way back at the last restart, which is when an operator would start to observe the new build. So
`max_rule_version` holds it, on any one node.

A node that goes back within the round in which the last node was upgraded can still find the new rules active. It then stops like any
old node. No protocol can avoid that, since the activation may commit while the node is down.

## How the other nodes learn of it

| Option | Verdict |
|---|---|
| A stream event and an engine command | Admin nodes get neither. A gateway that joins from a snapshot needs it there too. Engines activate at different times, so a gateway could send a new message to an engine under old rules |
| A periodic announcement | An old gateway trades until the first one arrives |
| **Every packet and ring record carries the sender's active version** | Knowledge travels with causality: whoever gets a new message already knows. An old node drops the first such packet and exits |

It needs no new byte: the protocol version's high byte was zero, and a ring record's tag had six free bits. Only an applied entry
raises the number, so an uncommitted activation stops nobody.

## Tests

The trial release is one object file that replaces two members of the static libraries: the newest version, and the engine's factory. A
compile definition would have rebuilt everything, because the version is in a core header. Its rule adds a hash of the input to the
engine's checkpoint, so replicas that switch at different entries have different digests.

`kestrel_trial_simulator` changes hosts' releases in both directions under every fault, while one host holds out, and moves that role so
that every host has been new at some time. No node may see an activation then. It is a separate executable so that the seeds of the
other sweeps keep their runs.

In 1,500 seeds, with 2,625 rollbacks and 909 activations during faults, no check failed. A poll that keeps its answers across rounds fails at seed 36.

On real processes, `kestrel bench --config` ran 20,000 orders a second for 30 s on the `small` profile while all 15 nodes restarted into the
trial release and activated it. Of 599,202 requests, none was unavailable or unanswered, and the checker found no violation; the longest
round trip was 5.7 ms. That is one run, far below the peak rate.

Not covered: the FIX adapter is no node, so its database still changes at the first start of a release. Nothing mechanical makes a
contributor put a new file format behind the version; only a run against the previous executable shows an omission.

## A trade of an unknown account

It failed an assertion in the middle of a command. The sequencer now looks up both accounts of each trade before it applies any part of
an engine's command. `node_benchmark` shows no cost: 448, 392 and 454 ns a report with the lookup, and 490, 421 and 479 without it, in
alternating runs on a machine at load 70. The cost of the version in each packet and ring record was not measured.
