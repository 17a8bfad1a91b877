# forward-clock-step: a forward step of a FIX client's clock hid a wait across a day roll

Status: partly fixed. It remains if the step is within 250 ms of the wait (2.25 s with whole seconds), or if the
TestRequest gets no answer within 2 s.

Found by: a model, by reading.

Symptom: The client's clock stepped forward, and its next order waited in the network across a roll. It entered the new day.

Cause: The order was dated by the offset from before the step. A later order of a client with a constant clock has the
same timestamps, so no rule on them is right for both.

Fix: If the offset changes across a roll, requests wait for the answer to a TestRequest (`ClockProbe`), which shows the new
offset. The choice, also for [backlogs-1](backlogs-1.md) and [backlogs-4](backlogs-4.md):

| Design | Wrong answers |
|---|---|
| Reject all that precedes the answer to a TestRequest at the open | No old order enters. But every client loses the orders of the day's first round trip and those behind its Logon, and one that reads only after it sends loses its first order of each day |
| The same, with the TestRequest at the close | Fewer, but the last two kinds remain, and valid orders behind a stall are rejected |
| Reject every delayed request until a timely one | Valid orders behind a stall are rejected, and a step above the wait is missed |
| Ask only in doubt, and date by the largest offset (chosen) | None that is new for a constant clock; the remainder above |

Test: `test_forward_clock_step_does_not_hide_a_wait_in_the_network` fails without the fix.
`ArrivalEstimatorTest.KnownBugForwardStepThatEqualsTheDelayIsDetected` shows the remainder.

Cost: At most once a day on a connection, a request and the cancels behind it wait for a round trip, or for 2 s if the
client does not answer. A forward step between that request and the answer can get it `stale_order`.
