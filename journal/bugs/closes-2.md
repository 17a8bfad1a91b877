# closes-2: a FIX backlog crosses a day roll if the adapter and its gateway pause together

Status: open

Found by: a model tester.

Symptom: Of 2,000 orders sent before the roll, 579 and 1,224 went live on the next day; 1,335 and 1,778 at 452669b. A
backlog of 200 is rejected.

Cause: The adapter forwards the backlog until it reads the roll. DayStartTime is then when the gateway saw the open,
which follows the pause, so the rule of [versions-1](versions-1.md) ignores SendingTime.

Fix: None was tried. The open's event has the sequencer's time, which could replace the gateway's.

Test: `test_backlog_of_a_pause_with_the_gateway_does_not_enter_the_next_day`, expected to fail.

Cost: None.
