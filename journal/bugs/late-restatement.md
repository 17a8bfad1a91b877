# late-restatement: the history checker reported a false overspend after a login during a kill

Status: fixed.

Found by: the simulator, in about one of 30,000 seeds. Its own exposure check passed.

Symptom: A client logged in while its account was killed, and traded after the reinstatement. Another client then read
the restatement of an earlier login, and the checker counted those orders as open again.

Cause: The checker ordered restatements by their epoch, which a killed account's end marker lacks.

Fix: It uses the marker's AccountEpoch then, and the epochs of that session's later balance answers.

Test: `Scenario.RestatementThatIsReadAfterAKilledLoginIsNotTheView`, which had a false violation without the fix. The
seed drew other traffic on the next commit, so it could not be repeated.

Cost: None.
