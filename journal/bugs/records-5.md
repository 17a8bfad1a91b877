# records-5: a raised rate limit refused a burst within it

Status: fixed.

Found by: a model tester.

Symptom: after 10 orders at a limit of 10 a second and a raise to 1,000, about 420 of a burst of 500 were refused.

Cause: the bucket was stored only as the time at which it is full, so a change of the limit kept the used fraction.

Fix: the bucket also stores the rate at which its used tokens refill, and a raise keeps their number. The engines pass
that rate to the next login, as a 16-bit float in former padding. Its zero means the highest rate, so a bucket of 0.2.0
keeps its fraction. The first fix scaled the time by the two limits. It missed a new login, and caused
[rate-after-reduction](rate-after-reduction.md).

Test: `ControlTest.RaisedMessageRateKeepsTheCountOfUsedTokens`, `LoginAfterARaisedMessageRateKeepsTheCountOfUsedTokens`
and `MoveMergesBucketsThatEnginesStoredAtDifferentRates`.

Cost: no message or checkpoint grows. A new login does not know when the raise happened, so the tokens that were used
before it refill at the old rate until the login.
