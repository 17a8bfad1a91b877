# Running on separate machines

Everything had been tuned on loopback. The test bed was 57 virtual machines joined by userspace tunnels, with a
round trip of 2 ms. Each figure is one run of the fleet, and the machines are noisy.

## Packet rate

The first layout had six gateways a host. At 300,000 orders/s the median round trip was 84 to 111 ms: a sleeping
node sends about one packet an order, and the tunnel saturated at 70,000 sent packets a second. With one node a
host, at 1 million orders/s:

| Pacing intervals | p50 | p99 |
|---|---|---|
| 0 | 31 ms | 67 ms |
| 500 us | 37 ms | 71 ms |
| 500 us, responses from the leader | 46 ms | 84 ms |
| 2 ms, also for the stream and the clients (a later build, during gateway restarts) | 20 ms | 47 ms |

I first built a minimum time between event loop rounds. At 250 us and 1 ms it gained nothing measurable, and the
pacing settings made it redundant. Pacing stays off across hosts, because 2 ms would dominate a physical network.

## The responding backup changed constantly

Engines counted 242,000 channel rewinds in 8 s without any loss. The leader replaced its responding backup whenever
that was 500 us behind the other, and each change resends all unconfirmed responses. Scaling the tolerance and the
time to change back with the round trip gave 6,100 rewinds, and no measurable change in latency. That version
subtracted the pacing from the round trip, which disabled it at 2 ms pacing (9,000 to 23,000). Without the
subtraction it was 500 in 17 s.

## Overlapping gaps

A gateway approved orders only while it had no gap at all. With 1% loss of 55,000 stream packets a second and a
3 ms repair, a new gap usually opens before the last one closes. That is arithmetic: I did not measure the old rule.
Now `GapTracker` records when each missing event became known, and a held request is decided in the step that
repairs the last gap known at its arrival. A unicast run that lost packets at the leader's link had 1,621 gaps,
1.5 million holds and no refusal.

The simulator's P5 check had to permit that step. It still forbids any approval during a gap in any other step, but
it does not check which requests that step approves; a unit test does. Seed 61 then failed because the check did
not know that a probe's answer also reveals events. My first guess, a fault in the tracker, was wrong. The check has since been made
[exact](simulation.md#an-exact-p5-check).

## The sequencer leader's output

With a partitioned stream it sent 289 to 341 MB/s at 3 million orders/s, half of it two whole copies for the
account services, and the busiest generator's p99 was 0.6 to 1.8 s. Now it only announces its last sequence, and they fetch
from the backups with the existing repair code: 162 MB/s, and at most 216 ms in any second. Relays would have added a role
and a failure mode. The thread is still the limit near 4 million orders/s here. Batch-level sequencing and several
sequencers were not tried.

## The channel window

Two gateways and one engine stopped at 690,000 orders/s, with no thread saturated and 23 MB/s a channel, which
is 256 KiB in 11 ms. A 1 MiB window cut the median at that load from 170 to 60 ms, but goodput stayed near
700,000. So the window was not the only limit, and I did not find the other.

Far above capacity, an engine's unconfirmed responses to one gateway grew until the engine reset the channel,
which closes that gateway's sessions. Clients recovered, with no violation.

## Timeouts

`leader_timeout` went from 400 to 150 ms. There was no false leader change in 55 s at 3 million orders/s.
Overloaded small clusters had up to two in a run.

## A false alarm

One run reported a million violations. My script had replaced the cluster by an empty one with the same keys while
two delayed load generators were still connected. No run with a cluster that outlived its load had any.
