# fix-mixed-engine-sets: a FIX account cannot trade while another account of its login awaits a dead engine

Status: fixed

Found by: a model tester, who compared FIX logins of several accounts with the promise of engine sets.

Symptom: Account 1 has the set {0}, account 2 has every engine, and one FIX login has both. With engine 1 down, a gateway failover leaves account 1's
orders with `unavailable` until that engine returns. Its cancels take effect, after up to 5 s. No report is wrong or lost. The client libraries
trade account 1 meanwhile.

Cause: The adapter takes orders only while every account of the login has recovered (`AccountSet::is_current`), because the accounts share one series of
UserRefNums, one namespace of ClOrdIDs and one input queue.

Fix: Once the 5 s for which requests wait have passed, availability is decided for each request's account. `DayConfirmer` then takes the day from an
account that has recovered. The series of UserRefNums and the stored ClOrdIDs need no recovery. An account with a deferred mass cancel still waits for all.

Test: `test_fix_account_trades_although_its_logins_other_account_needs_the_dead_engine`, after a Logon and a failover, with either account first.

Cost: The first orders wait 5 s. During a further failover in that state, orders get `unavailable` at once.
