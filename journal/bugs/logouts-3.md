# logouts-3: records-1 remained on rings and at a busy gateway

Status: fixed

Found by: a model tester.

Symptom: That of [records-1](records-1.md).

Cause: The pause was bounded by the connection's age, which a ring does not give, and a socket only until its first
write.

Fix: The connection stores its start at the Login Request.

Test: `LoginTest.RequestFromAPauseTakesNoBoundAccountFromALaterLogin` fails without the fix.

Cost: [closes-1](closes-1.md).
