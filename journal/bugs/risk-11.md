# risk-11: a killed account's login got false answers

Status: fixed. clients-4, history-4, clients-5, history-8, clients-6 and K1 have the same cause, and so has the
gateway's part of fix-4 and fix-9.

Found by: model testers of exposure, of the client libraries and of client histories. K1 was in the project's records.

Symptom: The query gave the next UserRefNum 1, so new orders vanished after the reinstatement. The resend of an executed
order got `account_killed`, and no execution was restated. While the kill was pending, the end marker omitted a live
order, a Mass Cancel was confirmed and dropped, and the order then executed.

Cause: The sequencer grants a killed account no epoch, so its login fenced no engine and answered from empty state. It
also took a committed kill for one that every engine had applied.

Fix: The gateway fences every engine with the kill's epoch (`KillFence`). An engine applies the kill if it has yet to,
and replies without a change of owner. The gateway then loads ledger snapshots until one has consumed exactly what the
engines have reserved, which proves that it has every trade. From there the login recovers like any other: executions,
outcomes of resends, and a marker with a cursor. A Mass Cancel takes its usual path. The first version paired a newer
snapshot with the old exposure until the last reply, which the simulator found:
`KilledLoginTest.BalanceAfterAWithdrawalIsNotPairedWithOrdersInFlight`.

The first version also rejected a plain client's balance query if the account had moved before its fence. That was
withdrawn, with its test: the protocol promises an answer without the balance options, which tells such a client of the
move, and an outside checker depended on it. A session that logs in during a kill reports no Epoch, because all such
sessions would share one.

Test: `KilledLoginTest`, of which eight tests failed without the fix, with the answers above. The simulator's plain
client no longer exempts killed accounts from its checks.

Cost: A killed account's login now needs every engine and an account service, as any login does. `FenceRequest` and
`FenceReply` have a flag in former padding, so old logs replay unchanged.
