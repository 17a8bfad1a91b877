# An archive describes itself

## Problem

An earlier generation's archive was replayed with the current genesis, and exported with the current symbols, engines and firms. Model testers got invented executions,
wrong symbols, missing engines, another firm's orders and another cluster's, each with exit code 0.

## Decision

`orders archive` stores a manifest in each engine's directory. It has a keyed tag of the cluster, the genesis's placement and first day, and the engine count, instruments,
accounts' firms and sequence as of the command. Symbols and engines are only added within a generation, so the newest manifest covers all of its days. An earlier generation
is read only through it.

| Not chosen | Because |
|---|---|
| Archive the genesis | It has the password hashes, and lacks what the generation has added |
| Take a closed day as final only after the next `day start` | The usual order is to end the day, archive it and start a new generation, and that day would always be refused |
| A route of its own for storing the manifest | A replica of 0.4.0 would refuse it during an upgrade. It ignores the rows of the archive request |

None of these was built. For an archive of 0.4.0, the manifest is derived from the retained genesis whose id names the directory, and from that of its successor. What they cannot show
is refused: a voided instrument, and a firm's accounts more than one generation back.
