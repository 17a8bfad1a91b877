# The feed's Cross Trade had the match number of another instrument

Status: fixed under rule version 4.

Found by: model testers of the history and of the clients. The second one's script is `auction_cross_names_another_match`.

Symptom: Two auctions' `Q` messages had the same match number, so a break named no trade of the feed, or the wrong one.

Cause: `Q` took the engine's newest match number when the auction completed, after other instruments had traded.

Fix: Each cross stores the number of its own last match.

Test: `AuctionTest.CrossTradeHasTheLastMatchNumberOfItsOwnAuction`.

Cost: None; the number is in former padding.
