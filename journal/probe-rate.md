# Probes adapt to the round trip

## Problem

`test_fleet_on_two_cpus_does_not_loop_through_elections[udp-polling]` failed on a busy host: after 60 s two
gateways were still `starting` and both account services `lagging`. The counters showed a congestion collapse. The
sequencer's leader was offered about 7,000 packets/s with no order in the system, answered 4,000, and sent no stream
heartbeat. A healthy start offers it 1,300.

Two probes had fixed intervals, on the assumption that a probe is cheap:

- A subscriber that has been silent asks the leader for its status every 2 ms, and ignores replies older than
  `stream.silence_timeout`. Once the leader's queue is that long, no probe ever ends.
- A channel whose heartbeat is unanswered for 8 ms probes again on every path: 3 from a gateway, 9 between groups.
  The backups relay each copy to the leader.

Both raise the load when the replies are late, so the overload sustains itself.

## Options

Each run starts the `fleet` profile on two CPUs of a host with a load average of 70 to 130, with polling nodes on UDP.

| Build | Starts | Healthy within 20 s | Starts that left the leader saturated | Packets/s offered to the leader |
|---|---|---|---|---|
| Fixed intervals | 5 | 1 | 4 | 1,300 to 6,900 |
| Stream probe once a round trip | 2 | 2 | 2 | 6,000 to 7,100 |
| Both probes once a round trip | 3 | 3 | 0 | 1,300 to 1,600 |

The first guess, that the stream's 2 ms probe was the whole cause, was wrong. The channel's change was not measured
alone. Exponential backoff was considered and not built: each late reply resets it, so it still sends several probes
a round trip, and it delays the repair of a lost tail on a fast link.

## Choice

Both intervals are the last measured round trip, between the old constant and the heartbeat interval. On a healthy
link nothing changes.
