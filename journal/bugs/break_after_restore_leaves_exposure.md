# A break after a restore leaves a false exposure in queries

Status: fixed

Found by: a model tester.

Symptom: A net account kept the broken trade's `buy_exposure`, also on later days.

Cause: Queries assumed zero counters for an account that no gateway of this generation had owned.

Fix: After generation 0, they ask the engines for every net account.

Test: `test_break_of_an_earlier_generations_trade_ends_its_exposure`.

Cost: While an engine is down, such an account's exposure is unknown.
