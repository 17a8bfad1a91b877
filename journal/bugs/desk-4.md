# desk-4: an action that exited with 1 applied later, and its repeat got another outcome

Status: fixed

Found by: a model tester.

Symptom: `account restrict` and `cancel-orders --symbol` were refused for an unknown symbol. Once the
instrument existed, a repeat with the same id, or the copy at a paused admin node, applied.

Cause: The admin node refused the symbol itself, so the sequencer stored no outcome for the id.

Fix: The admin node sends a request that the sequencer refuses and stores. Because a later attempt resolves
the symbol, it retries the unresolved form after `request_id_conflict`, and so gets the stored refusal. An
`--engine` that does not exist yet is also left to the sequencer. No rule of the sequencer changed.

Test: `test_refusal_for_an_unknown_symbol_outlasts_its_addition` in tests/cluster/test_request_ids.py; on
22a83c2 the repeat applied.

Cost: These refusals need the sequencer, and a real conflict takes three round trips.
