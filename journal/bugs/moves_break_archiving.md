# moves_break_archiving: After 40,000 recorded moves, `orders archive` failed for good

Status: fixed

Found by: a model tester, in the first version of the [firm history](../firm-history.md).

Symptom: With 8 engines, each later archiving failed with "the body exceeds the limit of 16777216 bytes".

Cause: The manifest had the whole history as genesis events, at 48 bytes for each move and each of its engines, and the route's limit was sized for account lists.

Fix: The manifest has 24 bytes for each move, and 16 for each engine. The limit is 1 GiB, which is 7 million moves with 8 engines.

Test: `test_day_is_archived_after_many_moves`.

Cost: None.
