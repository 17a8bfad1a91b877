# K25: clients with a stale token blocked the kill switch with 429

Status: fixed

Found by: a model tester.

Symptom: Beside 24 clients with a wrong token at the same address, 4 of 5 `account kill` commands with the
right token exited with 1.

Cause: The HTTP server throttled an address before it looked at the token, and refused a request if 16 others
were waiting.

Fix: The token is compared first, and only a wrong one is delayed. This file covers HTTP; the throttle of OUCH
logins is separate.

Test: `HttpServerTest.AcceptsTheRightTokenBehindAnyNumberOfWrongOnes`.

Cost: The throttle no longer limits how fast an address can test guesses. `cluster init` generates a 256-bit
token, and the minimum is 16 characters.
