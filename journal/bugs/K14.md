# K14: a resent order executed again in a new generation

Status: fixed for every order whose execution the new generation has kept. An order without a kept execution no longer
exists, so its resend can be a new order.

Found by: the developers' own records; a model tester reproduced it.

Symptom: A plain client resent a filled order after `cluster new-generation` on the same day, and it executed a second
time.

Cause: A new generation keeps the trades, but its engines start without the day's order ids.

Fix: On a day that an earlier generation started, a plain session's numbered requests wait for the replay of the day's
executions, which raises the account's highest id. Storing the ids in the genesis was rejected, because it changes a
format and misses generations that exist already. Clients with a cursor resend nothing into a new session.

Test: `test_resend_does_not_execute_again_in_a_new_generation`; without the fix the resend is accepted.

Cost: On that day, a plain client's first orders wait for its replay.
