# Journal

One entry for each key decision: the problem, the options with their figures, and what went wrong.

## Balances and fencing

- [Snapshot plus replay](snapshot-plus-replay.md)
- [Takeover and fencing](takeover-and-fencing.md)
- [Exposure counters](exposure-counters.md)
- [Gap repair](gap-repair.md)
- [Client recovery after a move](client-recovery.md)
- [The order book's layout](order-book.md)

## Replication and storage

- [Replication with an unsynced journal](replication-protocol.md)
- [Stalls from checkpoints and catch-up](replication-stalls.md)
- [One exactly-once channel for every link to a replica group](channels.md)
- [Appending to the journal without stalls](journal-append-path.md)
- [The CPU and bandwidth cost of journals](storage-cost.md)
- [Two copies of every event, repair, and bounded request ids](trade-journal-safety.md)
- [Commit latency in fsync mode](fsync-commit.md)
- [Checkpoints without a stall](incremental-checkpoints.md)

## Speed

- [Who answers, and how often each link sends](pacing.md)
- [Letting new orders go first](ingress-priority.md)
- [Refusing orders in an overload](overload.md)
- [Placing 54 nodes on 32 CPUs](cpu-placement.md)
- [The cost of a request is its memory accesses](memory-access.md)
- [Order indexes without searches or pauses](order-indexes.md)
- [What one hop costs, and how the event loop reads](transport-system-calls.md)
- [A trade report in 83 ns](sequencer-scale.md)
- [Catch-up and logins must not delay other accounts](replay-isolation.md)
- [Account services that stayed behind](service-catch-up.md)
- [Which MAC authenticates packets](packet-authentication.md)
- [The load generator](load-generator.md)
- [Cost of a request in the load threads](load-thread-cost.md)
- [The central check that users would otherwise run](central-check.md)

## Evidence

- [Simulation and mutants](simulation.md)
- [The history checker](history-checker.md)
- [Independent audit](audit.md)
- [Fuzzing and sanitizers](fuzzing.md)
- [Reading the code against its specifications](specification-review.md)
- [Interoperation with independent implementations](interoperation.md)

## Operation

- [Running on separate machines](multi-host.md)
- [Three hosts: congestion, catch-up and leaders](three-hosts.md)
- [What bounds throughput across hosts](hosts-at-scale.md)
- [Changing a running cluster, and accepting data loss](operator-commands.md)
- [Administration](administration.md)
- [FIX adapter: exactly once across restarts](fix-adapter.md)
- [Config, genesis and CSV files](config-files.md)
- [Starting and stopping nodes](process-control.md)
- [Packaging and monitoring checks](packaging.md)
