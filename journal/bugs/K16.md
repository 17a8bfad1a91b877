# K16: a kill could apply twice after its id had expired

Status: closed, an inherent limit; see docs/guarantees.md.

Result: partly fixed

Found by: a model tester.

Symptom: Kill, reinstate, let 30 days pass, and repeat the kill: it applied again. Separately, after an
upgrade from 0.1.0, a transfer id that 0.1.0 had evicted gets `request_id_expired`, as does a rare new one.

Cause: A kill is never refused for its id, but its dated id was dropped like any other. 0.1.0 kept evicted
transfer ids only in a Bloom filter.

Fix: The id of a kill is stored without its date, so it never expires. Once 8 million chosen ids are stored, it goes
to the dated table instead, for at least 30 days. Kills use at most half of that table, so that they block no other action.

Open: Two cases remain, and no rule at the sequencer can close either.

- Beyond 8 million chosen ids, a kill applies again if it is repeated after 30 days, or if the dated table held 2
  million current ids too. Storing it there only moved the limit. A bounded state is equal after two different sets of
  kills, so some id is a repeat in one history and new in the other. Applying it repeats a kill, and refusing it refuses
  the kill switch. Without the bound, a loop of kills exhausts the memory of all three replicas. A repeated kill is the
  least harm of the three, and a reinstatement ends it.
- 0.1.0 left only the filter of its evicted ids, in which a repeat and a false positive set the same bits. Accepting
  both would apply a transfer twice. The trade journal has the ids too, but it can be trimmed or have holes, differently
  on each replica, so a replicated decision cannot read it. The refusal changes nothing, and a dated id never gets it.

Test: `test_kill_is_not_repeated_after_its_id_would_have_expired` in tests/cluster/test_request_ids.py; on
22a83c2 the account was killed again. `RequestLogTest.KnownBugNewTransferIdThatMatchesTheFrozenFilterIsAccepted` shows
the false positive. `RequestLogTest.KillsBeyondTheChosenCapacityUseHalfOfTheDatedCapacity` fails without the dated
storage, and `RequestLogTest.KnownBugKillBeyondBothCapacitiesIsStored` shows its limit.

Cost: Kills use the table of chosen ids.
