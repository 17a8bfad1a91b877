# relisted_symbol_shows_void_controls: A relisted symbol showed controls that did not apply

Status: fixed

Found by: a model tester.

Symptom: After a delisting and a new addition, `account show` and `account export` listed the old instrument's
restriction and position limit. `relisted_symbol_shows_old_limits` and `relisted_symbol_shows_stale_controls` are the
same bug.

Cause: Controls are stored by instrument id, and were shown by symbol.

Fix: They are omitted once another instrument has the symbol.

Test: `test_controls_of_a_delisted_instrument_are_not_shown_for_its_successor`.

Cost: Such a restriction still takes one of the account's 32, unless it is removed before the addition.
