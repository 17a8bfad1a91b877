# Journal

One entry for each key decision: the problem, the options with their figures, and what went wrong. An entry describes
the code at the time of its decision; the [manual](../README.md#manual) describes it now.

[Bugs](bugs/README.md) has one file for each bug, and lists the open ones first.

## Balances and fencing

- [Snapshot plus replay](snapshot-plus-replay.md)
- [Takeover and fencing](takeover-and-fencing.md)
- [Engine sets](engine-sets.md)
- [Exposure counters](exposure-counters.md)
- [Holds for an account at its limit](holds.md)
- [Net limits and set balances](net-limits.md)
- [Positions and position limits](positions.md)
- [Position snapshots](position-snapshots.md)
- [Firms](firms.md)
- [Operators](operators.md)
- [Bulk changes](bulk-changes.md)
- [The gateway's structure](gateway-structure.md)
- [The sequencer orders logins](login-order.md)
- [Logins at the gateway, without clocks](gateway-logins.md)
- [When a control is confirmed](controls.md)
- [Exact request ids](request-ids.md)
- [One outcome for a request, and one reading of a firm's accounts](request-outcomes.md)
- [Firm history](firm-history.md)

## Engines

- [Rules that only an engine can apply](engine-rules.md)
- [Long commands in slices, and the single request](engine-slices.md)
- [Large books are restated and canceled in pages](paged-books.md)
- [An account's scans of the book have a budget in log time](scan-budgets.md)
- [Replicas keep their CPUs after a failover](replica-placement.md)
- [Faults at peak load: every run](fault-table.md)
- [Every command at the design size](design-size.md)
- [The engine count is replicated state](engine-count.md)
- [The order book's layout](order-book.md)
- [Order indexes without searches or pauses](order-indexes.md)
- [Order types beside the plain path](order-types.md)
- [Halts and call auctions](auctions.md)
- [Breaking a trade](trade-breaks.md)
- [The market data feed](market-data.md)
- [The order record and the drop copy](order-record.md)

## Clients

- [Client recovery after a move](client-recovery.md)
- [Client sessions: plain clients, fairness and idle cost](client-sessions.md)
- [Numbered logins in the client libraries](library-logins.md)
- [Live reports during a plain client's replay](plain-replay.md)
- [Failovers that feed on themselves](failover-storms.md)
- [FIX adapter: exactly once across restarts](fix-adapter.md)
- [FIX: the dictionary, trading days and slices](fix-conformance.md)
- [FIX sessions: explicit acknowledgments, an own session layer, and simulation](fix-sessions.md)
- [FIX: the trading day of a request](fix-trading-days.md)
- [FIX for brokers: many accounts, and 5,000 sessions](fix-brokers.md)

## Replication and channels

- [Controls under slow disks and imports](controls-under-slow-disks.md)
- [Replication with an unsynced journal](replication-protocol.md)
- [A replica that lacks CPU time loses its role](starved-replicas.md)
- [Who leads, who responds, and whose clock counts](replica-roles.md)
- [Stalls from checkpoints and catch-up](replication-stalls.md)
- [Orders do not wait for a stalled disk](disk-stalls.md)
- [Every catch-up gains on the load](catch-up.md)
- [One exactly-once channel for every link to a replica group](channels.md)
- [Transport out of the log, relays, and evidence between groups](channel-transport.md)
- [Probes adapt to the round trip](probe-rate.md)

## Storage

- [The format revision of 0.4.0](format-revision.md)
- [Reserves in the formats](format-reserves.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Format 1 leaves the roles](migration.md)
- [A failed read is neither corruption nor the end](read-errors.md)
- [Appending to the journal without stalls](journal-append-path.md)
- [A compact log, appended to a ring](log-ring.md)
- [The CPU and bandwidth cost of journals](storage-cost.md)
- [Compressing the log](log-compression.md)
- [Writing fewer bytes](written-bytes.md)
- [Commit latency in fsync mode](fsync-commit.md)
- [Checkpoints without a stall](incremental-checkpoints.md)

## The trade stream

- [Gap repair](gap-repair.md)
- [The stream across failovers and restores](stream-failover.md)
- [Why gateways refused orders for `stream_gap`](repair-storm.md)
- [The stream on rings](stream-on-rings.md)
- [Replaying one account's executions](replay-speed.md)
- [The trade journal as files of fixed ranges](journal-files.md)
- [Two copies of every event, repair, and bounded request ids](trade-journal-safety.md)
- [A trade report in 83 ns](sequencer-scale.md)
- [The sequencer at 30M orders/s](sequencer-headroom.md)
- [Moving instruments and adding engines](placement.md)
- [Partitioning the sequencer](partitioning.md)
- [Bounded steps in the sequencer](sequencer-steps.md)
- [Catch-up and logins must not delay other accounts](replay-isolation.md)
- [Account services that stayed behind](service-catch-up.md)

## Speed

- [What the fixes of 0.4.1 cost the order path](cost-of-0.4.1.md)
- [The driver: rings, batching, the clock and the CPU layout](driver.md)
- [Performance of version 0.1.0](performance-0.1.0.md)
- [Performance of 0.2.0 to an early 0.4.0](performance-0.2-to-0.4.md)
- [Who answers, and how often each link sends](pacing.md)
- [Letting new orders go first](ingress-priority.md)
- [Refusing orders in an overload](overload.md)
- [Placing 54 nodes on 32 CPUs](cpu-placement.md)
- [The cost of a request is its memory accesses](memory-access.md)
- [What a request costs, and the limit](request-cost.md)
- [What one hop costs, and how the event loop reads](transport-system-calls.md)
- [Which MAC authenticates packets](packet-authentication.md)
- [The optimized build](optimized-build.md)
- [The tail at 3M orders/s](long-stalls.md)
- [Where the time goes](time-budget.md)
- [The cost of an order in a backlog](backlog-cost.md)
- [An engine's long steps, and its cost for each request](engine-steps.md)
- [The steps of a gateway's event loop](gateway-steps.md)
- [The memory layout of a gateway's accounts and orders](gateway-layout.md)
- [Traffic that the cluster was not placed for](uneven-traffic.md)
- [What binds at 6M orders/s, and on sockets](capacity.md)
- [The load generator](load-generator.md)
- [Cost of a request in the load threads](load-thread-cost.md)
- [The central check that users would otherwise run](central-check.md)

## Evidence

- [Simulation and mutants](simulation.md)
- [Two gates, and what a check costs](test-gates.md)
- [The history checker](history-checker.md)
- [A cheaper checker, on several hosts](checker-cost.md)
- [Independent audit](audit.md)
- [Tests and checker rules that were replaced](test-replacements.md)
- [An independent check of the logins](login-check.md)
- [FIX: recorded clients under faults](fix-recorded-clients.md)
- [An independent check of the risk desk and the upgrade](desk-check.md)
- [An independent check of stalls, compressed logs and upgrades](storage-fault-check.md)
- [Fuzzing and sanitizers](fuzzing.md)
- [The check of 0.4.0](release-check.md)
- [Reading the code against its specifications](specification-review.md)
- [Interoperation with independent implementations](interoperation.md)

## Operation

- [Running on separate machines](multi-host.md)
- [Three hosts: congestion, catch-up and leaders](three-hosts.md)
- [What bounds throughput across hosts](hosts-at-scale.md)
- [Scaling on separate machines](scaling.md)
- [Figures of earlier code](earlier-figures.md)
- [The manual against the program](manual-check.md)
- [Version 0.1.0 on separate machines](multi-host-results.md)
- [Changing a running cluster, and accepting data loss](operator-commands.md)
- [Defaults, imports and backups](operator-defaults.md)
- [Administration](administration.md)
- [HTTP limits, the kill switch's paths and the audit record](admin-availability.md)
- [Ordering the risk desk's actions](action-order.md)
- [A kill's audit row](kill-audit-rows.md)
- [Config, genesis and CSV files](config-files.md)
- [Starting and stopping nodes](process-control.md)
- [Three nearby sites, and a survivor that restarts](sites.md)
- [A distant standby](standby.md)
- [A promotion verifies what it installs](verified-promotion.md)
- [Credentials after a restore](held-credentials.md)
- [An archive describes itself](archive-manifest.md)
- [Packaging and monitoring checks](packaging.md)
- [The manual's size](manual.md)
