# moved_symbol_listed_twice: `market prices` listed a moved symbol twice

Status: fixed

Found by: a model tester.

Symptom: Until the next day, both engines had a row.

Cause: The old engine lists the symbol until its next session, and the rows were concatenated.

Fix: If several engines list a symbol, only its owner's row counts.

Test: `test_prices_list_a_moved_symbol_once`.

Cost: In that case the query needs the sequencer's leader.
