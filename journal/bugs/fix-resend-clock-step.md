# fix-resend-clock-step: After a clock step, a resend whose original never arrived could enter the next day

Status: fixed for a step of the client's clock, but for the case below that no adapter can detect; open for the sequencer's clock

Found by: a model tester.

Symptom: An order that was first sent before the close is accepted on the next day. It needs a step that exceeds the
length of the close; src/fix/README.md lists the clocks.

Cause: A resend's age is the difference of two of the client's timestamps, and the day's age has no monotonic source
after a restore or an upgrade.

Fix: The adapter stores the highest offset of the client's clock on each day. If the previous day's exceeds the present one, a resend is also dated by it.
A login's first day has no such offset. There, a gateway reports how long the market was closed: after 120 s, the permitted skew, no order of yesterday has a time that follows the open.
After a shorter or unknown close, the day's own highest offset applies, and a PossResend from the first 120 s must lie between the login's first Logon and its own SendingTime.
A resend that fits those bounds has the same bytes and arrival time as one whose original was lost in today's session. Refusing it was built, and refused plain use in three cluster tests.
A first version took the limit from a close of a few minutes for an offset that the clock once had, and so refused a slow clock's resends. A model tester found that; see `SlowClockIsNoStepAfterACloseOfAFewMinutes`.
Two opposite steps between two messages leave no trace, so only refusing every resend would exclude them. For a step of the sequencer's clock while no replica runs, no clock in the cluster has the day's age.

Test: `DayConfirmerTest.ResendOfYesterdayIsStaleAfterAStepOfTheClientsClock`. With PossDupFlag: `DuplicateOfYesterdayIsStaleAfterAClockStepWithinTheSession`.
On the first day: `ResendOfYesterdayIsStaleAfterAClockStepOnTheLoginsFirstDay` and `AfterAShortCloseOnlyAResendFromTheLoginsSessionsIsOfItsFirstDay`.
`DayAgeTest.KnownBugClockStepHasNoEffectAfterAnOutageOfAllSequencerReplicas` shows the open case.

Cost: After a backward step, a resend that was first sent within that step after the open is stale. After a short close, so is a PossResend from the first 120 s that precedes its login's first Logon. The state directory has one more table, which 0.4.0 ignores.
