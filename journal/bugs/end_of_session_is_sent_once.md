# End of Session was one datagram

Status: fixed.

Found by: a model tester.

Symptom: A subscriber that lost it never saw its session end.

Cause: The publisher sent it only at the day's start.

Fix: It is repeated seven times in 1.3 s. A request still gets a heartbeat of the current session, from which polling
subscribers learn that session.

Test: `PublisherTest.RepeatsTheEndOfASessionForASecondAlsoUnderLoad`.

Cost: Seven packets a day.
