# fix-resend-clock-step: After a clock step, a resend whose original never arrived can enter the next day

Status: open

Found by: a model tester.

Symptom: An order that was first sent before the close is accepted on the next day. It needs a step that exceeds the
length of the close; src/fix/README.md lists the three clocks.

Cause: A resend's age is the difference of two of the client's timestamps, and the day's age has no monotonic source
after a restore or an upgrade.

Fix: None. After a backward step of the client's clock, the message equals a resend of today, so only refusing every
resend would exclude it. For the other two clocks, the gateway would have to say that its age is inexact.

Test: `DayConfirmerTest.KnownBugResendOfYesterdayIsStaleAfterAStepOfTheClientsClock`. No test covers the other two
clocks.

Cost: None.
