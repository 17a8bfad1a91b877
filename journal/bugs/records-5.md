# records-5: a raised rate limit refused a burst within it

Status: partly fixed. A new login within one second of the last order under the old limit still inherits the used
fraction of the old bucket, so its burst can get `message_rate_limit` until that second ends. No limit is exceeded.

Found by: a model tester.

Symptom: after 10 orders at a limit of 10 a second and a raise to 1,000, about 420 of a burst of 500 were refused.

Cause: the bucket is stored as the time at which it is full, so a change of the limit kept the used fraction.

Fix: a raise scales that time, so that the number of used tokens stays. A new login gets the bucket from the engines,
which store only that time and not its rate. Scaling it by a guessed rate would let a login refill the bucket, so the
rest needs the rate in the engines' log, checkpoint and fence reply. That change was not attempted.

Test: `ControlTest.RaisedMessageRateKeepsTheCountOfUsedTokens`, and for the rest
`ControlTest.KnownBugLoginAfterARaisedMessageRateKeepsTheCountOfUsedTokens`. The simulator's limit checker counts the
messages before a raise as tokens of the larger bucket.

Cost: none.
