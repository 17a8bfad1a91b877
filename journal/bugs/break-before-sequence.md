# break-before-sequence: a break gets `unknown_match` while its trade is on the way to the sequencer

Status: open

Found by: a model tester, who broke each match directly after its Executed report, while the sequencer lost datagrams or its
leader was paused.

Symptom: `trades break` exits with 1 and "the current trading day has no such match", although both clients have the execution.
Nothing changes, and the refusal is stored under its request id. A new command succeeds once `trades export` shows the match.

Cause: `fetch_break_order` searches the trade stream, and takes a match that is absent there for one that does not exist. An engine
reports an execution to its clients without waiting for the sequencer.

Fix: None. If the search fails, the admin node must learn the engine's current last match number, and wait until the sequencer has
received that one. No query gives either number. A repeat of an earlier day's request must still get its outcome while the engine is down.

Test: `test_break_of_a_match_that_the_sequencer_lacks_is_not_refused`, an expected failure.

Cost: None.
