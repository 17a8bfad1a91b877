# arrivals-7: both of two nearly simultaneous logins end

Status: fixed.

Found by: a model tester.

Symptom: Login and Enter reach a gateway that receives the sequencers 70 ms late, and another login follows elsewhere
after 30 ms. The later gets End of Session, and the earlier is closed as delayed. The outside audit's seed 9609 has the
same pattern.

Cause: The sequencer measures the 100 ms at the grant, and `check_overtaken_login` at the reply.

Fix: With [conditional logins](../gateway-logins.md), the gateway closes no session for a late reply, so the last grant keeps the account.

Earlier attempt, now deleted: A login with requests behind it yields to a later one within the 100 ms too, if its reply is expected to be late by
the measured round trip, or if the order holds without wall clocks. The gateway no longer rounds an age below 50 ms to
0. Refusing by the wall clocks alone would cover the rest. But with skew, the sequencer cannot tell that case from a
client's own next login, which would get End of Session.

Test: `LoginTest.OneOfTwoSimultaneousLoginsKeepsTheAccountDespiteLateReplies`, which was an expected failure.

Cost: None measured.
