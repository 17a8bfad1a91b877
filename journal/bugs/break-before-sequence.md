# break-before-sequence: a break gets `unknown_match` while its trade is on the way to the sequencer

Status: fixed

Found by: a model tester, who broke each match directly after its Executed report, while the sequencer lost datagrams or its
leader was paused.

Symptom: `trades break` exits with 1 and "the current trading day has no such match", although both clients have the execution.
Nothing changes, and the refusal is stored under its request id. A new command succeeds once `trades export` shows the match.

Cause: `fetch_break_order` searches the trade stream, and takes a match that is absent there for one that does not exist. An engine
reports an execution to its clients without waiting for the sequencer.

Fix: If the search fails, the admin node first asks only for the id's outcome, so a repeat of an earlier day's request needs no engine. For a new
id, it reads how many messages the engine has queued for the sequencer, waits until the sequencer has committed those, and searches again. Only
that search can give `unknown_match`. Match numbers would not serve as the bound, because a break uses one up without a trade.

Test: `test_break_of_a_match_that_the_sequencer_lacks_is_not_refused`, `test_repeated_break_of_an_earlier_day_needs_no_engine`.

Cost: An unknown match number gets `unavailable` while its engine is down.
