# The engine count is replicated state

## Problem

The sequencer read the engine count from `cluster.toml` while it replayed its log. After an engine was
appended, a logged `day end` waited for an engine that had not existed, the next `day start` replayed as a
refusal, and a cluster went from day 23 back to day 1.

## Options

| Option | Result |
|---|---|
| Bind stored state to the config's count | Safe, but an exchange could grow only by a new generation |
| Put the count in the genesis, and let a market open raise it | Chosen. The books are empty then, and the open marks every account at the new engine |

The admin node sends its config's count with `day start`. That field is outside the request's hash, so a retry
after a config change is still a duplicate. Until that day starts, an appended engine runs but can get no
instrument. A sequencer whose state has more engines than its config stops serving and says so.

A genesis of version 3 has no count. It takes the config's, and its id covers that count, so stored state refuses
any other. `cluster up` rewrites the file with the same id once the cluster is healthy. Rewriting it at a node's
start was rejected: the directory may be read-only, and a wrong config would have become permanent.

## The sequence limit

A generation has 2^48 sequences, and nothing checked that. A trade cannot be refused, so the sequencer ends the day
2^40 sequences early and refuses `day start`. A new generation continues.
