# K16: a kill could apply twice after its id had expired

Status: partly fixed

Found by: a model tester.

Symptom: Kill, reinstate, let 30 days pass, and repeat the kill: it applied again. Separately, after an
upgrade from 0.1.0, a transfer id that 0.1.0 had evicted gets `request_id_expired`, as does a rare new one.

Cause: A kill is never refused for its id, but its dated id was dropped like any other. 0.1.0 kept evicted
transfer ids only in a Bloom filter.

Fix: The id of a kill is stored without its date, so it never expires. The outcomes that 0.1.0 evicted no
longer exist anywhere, so no fix can return them or tell a false positive from a repeat; the refusal changes
nothing.

Test: `test_kill_is_not_repeated_after_its_id_would_have_expired` in tests/cluster/test_request_ids.py; on
22a83c2 the account was killed again.

Cost: Kills use the table of chosen ids.
