# A trade break closed a killed account's session

Status: fixed under rule version 4.

Found by: two model testers. The second script is `break_of_killed_account_cancels_other_orders`.

Symptom: The session closed without a Broken Trade, and cancel on disconnect then canceled the orders of the login's other accounts.

Cause: An engine sent a break only to the account's owner, and a killed account has none. The gateway noticed the missing break by its
count, and closed the session.

Fix: The engine sends it to every gateway. The stream would not do, because a gateway may not get a killed account's events, and the channel
orders the break with the fence replies. A gateway reports it only to a session that no other owner can have followed, and then repeats the
kill's fences for the new counters. A count that still differs closes the session, as before.

Test: `test_killed_account_gets_its_break_and_keeps_its_session`.

Cost: One message for each gateway, at such a break.
