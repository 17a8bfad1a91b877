# initiators-3: two FIX clients with a wrong password made every login's failover take seconds

Status: fixed

Found by: a model tester.

Symptom: With 390 sessions, and two clients that retried a wrong password once a second, about half of the orders after
a gateway failure got `unavailable`.

Cause: All of an adapter's logins share its address. A gateway checked only 64 logins a second from a throttled address,
successful ones included.

Fix: Only a failed check uses up the allowance, so the bound on guesses stays. Not counting repeated passwords was
rejected: it would not cover clients whose wrong passwords differ.

Test: `SuccessfulLoginsOfAThrottledAddressDoNotDelayEachOther` fails without the fix.

Cost: Each login of a throttled address still waits 250 ms. Successful logins let one burst have up to 16 more guesses.
