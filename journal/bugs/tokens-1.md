# tokens-1: one FIX login's fill was also a Trade of another login's lost order

Status: fixed

Found by: a model tester.

Symptom: Two logins of one account used one adapter. The first one's buy was lost on the gateway link, and the second
one's buy reused its UserRefNum and filled. Both got the Trade.

Cause: The fix of fix-2 gave the whole database one client token, but each username allocates its own UserRefNums.

Fix: The token also depends on the username.

Test: `test_lost_order_does_not_get_the_execution_of_another_fix_login` fails without the fix.

Cost: An unanswered order's own fill gets `outcome_unknown` if another username's logon preceded it.
