# recurring_stalls_repeat_elections: stalls that are over a second apart never lengthen the leader timeout

Status: open. Nothing is lost.

Found by: `test_fleet_on_two_cpus_does_not_loop_through_elections`, whose polling cases sometimes fail if other work also uses the two CPUs.

Symptom: One of nine groups changes its view every few seconds, so the test never sees 3 s without a change. The logs show silences of 50 to 60 ms.

Cause: `LeaderTimeout` doubles only at a second view change within 20 timeouts, which is 1 s at 50 ms. A timeout after which the same leader answers
again does not count. The handover of a starved leader is not involved: six runs with the early handover and six without it logged no handover.

Fix: None yet. A period of 200 timeouts, or counting each false timeout, would also delay the failover after an earlier fault, and needs the fault tests' runs.
One run with 200, beside two other fleets on the same CPUs, still failed.

Test: `HandoverTest.KnownBugRecurringStallsLengthenTheTimeout`.

Cost: None.
