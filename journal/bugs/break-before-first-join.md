# break-before-first-join: a withdrawal ignores a break that a starting gateway skipped

Status: fixed

Found by: the simulator, at seed 3242.

Symptom: A withdrawal left a net account's balance below its exposure, which violates P1.

Cause: A gateway serves withdrawals as soon as its channel to the sequencer is open, so it can fence an account before it has joined the stream.
The join starts at the stream's end. A break between the fence and that point was in neither the fence replies nor the applied events. Only a rejoin
made the accounts take new fences.

Fix: The first join does so too.

Test: `WithdrawalTest.CountsABreakBetweenItsFenceAndTheGatewaysFirstJoin`.

Cost: One more epoch for an account that a withdrawal acquires in a gateway's first milliseconds.
