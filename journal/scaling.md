# Scaling on separate machines

## Questions

One machine of 32 cores is [full at 6M orders/s](capacity.md), shares one disk and one kernel among all replicas, and
tells a replica's peers of its crash. So it cannot answer these:

1. Does throughput grow by 1.8 for each doubling of gateways and engines, up to 24 and 8?
2. Does that cluster carry 6M orders/s for 60 s with every source checked, and what binds on the way to 10M?
3. Does a host's silent power loss at peak load cost no refusal and under 250 ms?
4. At 3M orders/s, where does each machine's time go, and why are the slowest orders slow?

The first cluster has 2 engines and 6 gateways, the least that shows a doubling and a power loss, and finds what
to fix. The full size runs once, afterwards.

The second has one engine and 24 gateways. It asks whether an engine's machine can take the packet rate of the full size, which
loopback cannot show, and whether a minimum send interval is needed for that.

The third starts with 4 engines and 12 gateways for the smaller sizes, and then grows to the full size for questions 1 to 4. It also asks
whether 999,000 accounts log in within 30 s once each gateway has CPUs of its own.

The fourth has 4 engines and 12 gateways, the least that carried 6M orders/s. It asks whether every shard's check now ends after 60 s at that rate,
and what a power loss costs with shorter client timeouts.

The fifth has 6 engines and 12 gateways. The engines' leaders had been at their machines' packet limit, and the load generator had ignored batch delays above 1 ms. It asks
whether 6M orders/s pass for 60 s once that is fixed.
