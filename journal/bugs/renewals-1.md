# renewals-1: a sequencer's leader change revived an order that an end marker declared dead

Status: fixed. It was what remained of [departures-5](departures-5.md). The earlier login can still take the account,
without its orders ([grants-6](grants-6.md)).
[Logins in log order](../gateway-logins.md) have since replaced this fix.

Found by: a model tester of the login fixes.

Symptom: Two logins waited at two paused gateways, the earlier one with an order. The sequencer's backups were 53 ms from
their leader, which crashed between the two grants. The order went live after the later login's end marker had omitted
it. With three waiting logins, a restart of the whole group did the same.

Cause: The new leader advances the log time by more than has passed, which overstated `conflict_age_ms`.

Fix: A view's first entry ends each account's window of concurrent grants, and removes the gap since the previous entry
from the age of its last grant. An age is thus a sum of intervals, each on one leader's clock. Only ending the window was
rejected: the next window reports the age of the grant before it.

Test: `test_omitted_order_stays_dead_across_a_sequencer_leader_change` and
`LoginTest.EndMarkerBeforeAnotherGrantOrASequencerRestartKeepsItsOrdersDead`. `LegacyLoginAgeTest` checks the ages,
which stored logs still need.

Cost: The rule starts at `RuleVersion::kViewGaps`, so `replica.state` has version 4 and the protocol between nodes
version 5. If two logins wait through a leader
change, the later one has an order behind it, and the account's previous login was among the old leader's last entries,
both sessions end, where [grants-4](grants-4.md) kept the later. On an idle cluster that login can be a minute old: a
model tester saw it in 12 of 20 restarts of the whole group, and in 0 of 30 leader crashes (views-4). The closed client can
log in again, which is better than a dead order that goes live.
