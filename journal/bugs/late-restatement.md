# late-restatement: the history checker reported a false overspend for a restatement that was read late

Status: fixed.

Found by: the simulator, in two of about 100,000 seeds. Its own exposure check passed.

Symptom: A client logged in while its account was killed, and traded after the reinstatement. Another client then read
the restatement of an earlier login, and the checker counted those orders as open again. In the other seed a client paused
during its login, while the risk desk canceled its orders and withdrew what they had reserved.

Cause: The checker ordered restatements by their epoch, which a killed account's end marker lacks. It also compared a
restatement with the balances since the client had read Login Accepted, which can be long after the fences.

Fix: It uses the marker's AccountEpoch, and the epochs of that session's later balance answers. The comparison starts at
the epoch's grant.

Test: `Scenario.RestatementThatIsReadAfterAKilledLoginIsNotTheView` and `RestatementThatIsReadLateMayPrecedeAWithdrawal`
had a false violation without the fix. `RestatementAboveTheBalanceAtItsGrantIsCaught` shows that a true one remains. The
first seed drew other traffic on the next commit, so it could not be repeated.

Cost: The checker keeps the sequence of every grant.
