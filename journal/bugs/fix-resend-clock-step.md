# fix-resend-clock-step: After a clock step, a resend whose original never arrived could enter the next day

Status: fixed for a step of the client's clock; open for such a step on a login's first day, and for the sequencer's clock

Found by: a model tester.

Symptom: An order that was first sent before the close is accepted on the next day. It needs a step that exceeds the
length of the close; src/fix/README.md lists the clocks.

Cause: A resend's age is the difference of two of the client's timestamps, and the day's age has no monotonic source
after a restore or an upgrade.

Fix: The adapter stores the highest offset of the client's clock on each day. If the previous day's exceeds the present one, a resend is also dated by it.
Two opposite steps between two messages leave no trace, so only refusing every resend would exclude them. For a step of the sequencer's clock while no replica runs, no clock in the cluster has the day's age.

Test: `DayConfirmerTest.ResendOfYesterdayIsStaleAfterAStepOfTheClientsClock`. With PossDupFlag: `DuplicateOfYesterdayIsStaleAfterAClockStepWithinTheSession`.
`DayConfirmerTest.KnownBugResendOfYesterdayIsStaleAfterAClockStepOnTheLoginsFirstDay` and `DayAgeTest.KnownBugClockStepHasNoEffectAfterAnOutageOfAllSequencerReplicas` show the open cases.

Cost: After a backward step, a resend that was first sent within that step after the open is stale. The state directory has one more table, which 0.4.0 ignores.
