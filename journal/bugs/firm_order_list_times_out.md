# `orders list --firm` timed out at 9 million open orders, even with `--limit`

Status: fixed.

Found by: the project's run at the design size.

Symptom: The command failed after 30 s.

Cause: Each engine sent every open order, and the admin node applied the limit. A replica's query also timed out after 3 s, while it was loading its checkpoint.

Fix: A replica returns the last orders up to the limit, and counts the others. Its query has 20 s. A list of over 1,000,000 rows is refused with its count.

Test: `test_limited_list_has_the_last_orders_of_all_engines_and_counts_the_others` covers the result; it also passes without the fix, which changes only the time.

Cost: A list of over 50,000 orders of one engine takes two queries.
