# arrivals-7: both of two nearly simultaneous logins end

Status: open. 22a83c2 keeps the later login. The closed client can log in again.

Found by: a model tester.

Symptom: Login and Enter reach a gateway that receives the sequencers 70 ms late, and another login follows elsewhere
after 30 ms. The later gets End of Session, and the earlier is closed as delayed. The outside audit's seed 9609 has the
same pattern.

Cause: The sequencer measures the 100 ms at the grant, and `check_overtaken_login` at the reply.

Fix: None was tried. The sequencer cannot know the reply's delay, and the gateway's check keeps dead orders dead.

Test: `LoginTest.KnownBugOneOfTwoSimultaneousLoginsKeepsTheAccount`, as an expected failure.

Cost: None.
