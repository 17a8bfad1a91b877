# core-5: a slow link from the sequencer's leader stopped a gateway, although a dead link did not

Status: fixed.

Found by: a model tester of the core.

Symptom: with the leader's datagrams delayed beyond `silence_timeout`, every order got `stream_gap` for as long as the
delay lasted.

Cause: a reply that was too old to use still counted as contact with the leader, so no backup stood in. The fix of
stream-10 added a second path: its repair overtook a slow stream, whose packets then no longer counted as signs of life.

Fix: only a reply within `silence_timeout` of its request counts as contact. For a gateway, a packet is a sign of life
unless a later live packet has arrived; confirmations bound the delay.

Test: `CurrencyTest.SlowLinkFromTheLeaderLeavesTheStreamLive`. Without the fix, the stream stops being live.

Cost: none.
