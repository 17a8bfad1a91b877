# leader-link-3: A slow engine leader made a healthy, busy gateway close all its sessions

Status: fixed

Found by: a model tester.

Symptom: With the input of an engine's leader delayed by 1.5 s, the busy gateway called itself isolated, and cancel on
disconnect removed its clients' orders at the other engine.

Cause: As in [core-6](core-6.md), an idle gateway reported that it had every group. It counted late acks as answers, and the
leader reported no stall, because it had no entry to apply while it refused proposals.

Fix: A leader also reports a stall while no backup has answered a heartbeat of the last second. Such a leader is now
replaced, too: [leader-link-1](leader-link-1.md), [leader-link-2](leader-link-2.md).

Test: `ChannelScenarioTest.LeaderWithDelayedInputIsUnavailableToIdleClientsToo` failed without the fix on all ten seeds.

Cost: An idle group without backups is `unavailable` after about 1.2 s, instead of when its leader resigns.
