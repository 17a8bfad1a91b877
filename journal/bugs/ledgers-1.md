# ledgers-1: link probes steered logins to the slowest account service

Status: fixed.

Found by: a model tester, and a model that reviewed the change.

Symptom: with one service 400 ms slow, the median login took 54 ms, against 8 ms at 22a83c2.

Cause: the replies to the probes of desk-16 reached `LedgerLoader`, which prefers the service that answered last and
times its retries by every reply.

Fix: the loader ignores a reply without ledgers.

Test: `LedgerLoaderTest.ReplyToALinkProbeDoesNotSelectItsService`. Without the fix, the slow service gets the request.

Cost: none.
