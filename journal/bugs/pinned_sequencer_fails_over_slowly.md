# pinned_sequencer_fails_over_slowly: a healthy host took its own work for stalls, and failed over after 400 ms

Status: fixed for nodes with a `cpu`. A regression of the fix of [recurring_stalls_repeat_elections](recurring_stalls_repeat_elections.md); no release has it.

Found by: a model tester's reading, and then the measurement of that fix's cost.

Symptom: In `pinned` at 3M orders/s on an idle machine, a pause of the sequencer's leader 11 s after the logins stopped trading for 399 to 541 ms, and 138,000 to 269,000 orders were refused, in 4 of 4 runs.
Before that fix, it took 2 to 27 ms and refused none. The engines and the `small` profile were unaffected.

Cause: Sequencer replicas had a timeout of 400 ms without any fault, also with no steal time. `HostStallDetector` cannot tell a long poll of work from a wait for the CPU. The polls were not traced; the login of 40,000 accounts is the likely work.

Fix: A node with a `cpu` does not use the detector. It still learns from [its leader's stalls](recurring_stalls_repeat_elections.md).

Test: `PinnedLeaderStallTest.FrequentShortStallsDoNotLengthenTheTimeout`. With the fix, the same pause took 1 to 4 ms and refused no order, in 4 of 4 runs.

Cost: A pinned node on a starved host holds a few elections before its timeout grows. A node without a `cpu` can still take such work for stalls, and then fails over after 400 ms for 15 s or longer.
