# A break of an earlier auction was subtracted from a later one

Status: fixed before its release.

Found by: a model tester.

Symptom: Two auctions had the same price, and the feed listed only the second. After a break in the first, `market depth` gave the second a quantity of 1.8e19.

Cause: The feed's oldest row names every earlier break that has removed no trade, and the admin node took any auction match at the row's price for one of that auction.

Fix: For the oldest row, the admin node follows the journal from the match to its auction's end, and compares the last match number with the row's.

Test: `test_break_of_an_auction_that_the_feed_no_longer_lists_changes_no_other`.

Cost: One read of the rest of that auction, which is cached.
