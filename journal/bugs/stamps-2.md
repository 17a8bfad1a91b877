# stamps-2: an added engine let a replaced password resume

Status: fixed

Found by: a model tester.

Symptom: Before an added engine's first day, a reset succeeded, and the old password resumed at a gateway without the
sequencer. The fix of [journals-4](journals-4.md) had caused it.

Cause: That engine gets no commands yet, but its answer counted.

Fix: Only the market's engines count.

Test: `LoginTest.EngineThatAwaitsItsFirstDayConfirmsNoResume` fails without the fix.

Cost: None.
