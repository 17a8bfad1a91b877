# grants-4: the later of two waiting logins was closed because of the earlier one

Status: fixed for grants within 100 ms of each other. Beyond that the close is intended: a client can have acted on the
end marker of the earlier login.
[Logins in log order](../gateway-logins.md) have since replaced this fix.

Found by: a model tester.

Symptom: Two logins waited during a pause of the sequencer's leader. The earlier got End of Session, the later was
closed, and its orders got `unavailable`. The outside audit failed on it with single faults.

Cause: The guard against late takeovers (K2) counted any grant during the wait, and any packet behind the login.

Fix: Queries and heartbeats do not start the guard. A grant does not count if its login certainly arrived earlier and it
is at most 100 ms old, or if its connection had closed. The reply's `conflict_age_ms` decides that from durations alone.

Test: `LoginOrderTest.LoginDirectlyAfterAGrantKeepsItsOrder` and
`LoginTest.EndMarkerBeforeAnotherGrantOrASequencerRestartKeepsItsOrdersDead`. The later session now stays open, and only
its early orders get `unavailable`.

Cost: An end marker does not cover the orders of a later login that takes the account within 100 ms, as was already so
for a login that had not waited.
