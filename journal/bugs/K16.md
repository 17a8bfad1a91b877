# K16: a kill could apply twice after its id had expired

Status: partly fixed

Found by: a model tester.

Symptom: Kill, reinstate, let 30 days pass, and repeat the kill: it applied again. Separately, after an
upgrade from 0.1.0, a transfer id that 0.1.0 had evicted gets `request_id_expired`, as does a rare new one.

Cause: A kill is never refused for its id, but its dated id was dropped like any other. 0.1.0 kept evicted
transfer ids only in a Bloom filter.

Fix: The id of a kill is stored without its date, so it never expires.

Open: The sequencer has only the filter for the ids that 0.1.0 evicted, so it cannot return their outcomes or tell a
false positive from a repeat. Accepting them would apply a transfer twice; the refusal changes nothing, and a dated id
never gets it. Once 8 million chosen ids are stored, a repeated kill applies again: memory is bounded, and the
alternative is to refuse the kill switch.

Test: `test_kill_is_not_repeated_after_its_id_would_have_expired` in tests/cluster/test_request_ids.py; on
22a83c2 the account was killed again. `RequestLogTest.KnownBugNewTransferIdThatMatchesTheFrozenFilterIsAccepted` shows
the false positive.

Cost: Kills use the table of chosen ids.
