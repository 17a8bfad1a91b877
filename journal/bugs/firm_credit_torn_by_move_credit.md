# firm_credit_torn_by_move_credit: `firm show` and `account export` reported credit that never existed

Status: fixed

Found by: a model tester.

Symptom: During `firm move-credit`, the sum lacked or repeated the amount. `firm_credit_is_torn_across_shards` is the
same bug.

Cause: The pages and shards of a copy of the ledgers have different sequences, and were summed as one state.

Fix: `fetch_all_ledgers` replays the stream over the copy's range. Retained credits and next-day balances still come
from reference data that can be slightly newer.

Test: `test_credit_is_conserved_while_it_moves_between_shards`.

Cost: The admin node reads the events that the stream adds during each copy.
