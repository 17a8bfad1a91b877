# Partitioning the sequencer

## Problem

One sequencer thread applies about 5M reports/s in its benchmark, and 30M orders/s need 13.4M. If the remedy were several
sequencers, then `Stamp`, `Sequence`, `make_sequencer_node` and every control would need a shard index, and the format revision of
0.4.0 would have to add it. So the question had to be decided before anything was built for scale.

## Options

The capacities are estimates from a design review. None of these was built.

| Option | Reports/s | Formats | P3, exact balances as of N |
|---|---|---|---|
| Tune one thread | At best 12M | Unchanged | Unchanged |
| One order, and parallel apply within each replica | 18M to 33M | Unchanged | Unchanged |
| Order only (engine, count) cuts; trades go directly to replicated account shards | Grows with the shards | New groups, journals, backup and export | Exact at each shard's watermark |
| Independent sequencers by account | Grows with the groups | A sequence for each shard in each stamp | N is no longer global; imports and the day's close are not atomic |

## Choice

One order, with parallel apply. A committed batch of n trades gets the next 2n sequences, so workers can link their own accounts'
reports without any coordination, and events and files stay identical. No format gets a shard index, and a stamp keeps one sequence.

Account services shard by the account filter that subscriptions already have. Engines stay partitioned by instrument, and an
account's set of engines is an `EngineMask` in an account event.

Ordered cuts become necessary only when one host's link or disk binds: about 23M orders/s at 10 Gbit/s, by the measured 55 bytes an
order. Even they keep one global sequence, so reserving a shard index now would not help them.
