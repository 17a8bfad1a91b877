# relisted_symbol_listed_twice: `market prices` listed a symbol twice after it was relisted on the same engine

Status: fixed

Found by: a model tester.

Symptom: Until `day start`, the symbol had two rows, and the first had the delisted instrument's last price.

Cause: `list_prices` selected among a symbol's rows by engine, and both rows were the owner's.

Fix: It keeps the owner's last row, which is the newest instrument's.

Test: `test_prices_list_a_symbol_once_that_is_relisted_on_its_engine`.

Cost: None.
