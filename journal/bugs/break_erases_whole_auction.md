# Breaking an auction's last match erased the whole auction from prices, depth and the libraries' books

Status: fixed. The row keeps the broken shares in its total.

Found by: model testers of the history, the clients and the console.

Symptom: After a break of 1 share of 1,001, the last price fell back to an earlier trade.

Cause: Both books stored `Q` as one trade with the last match's number, and erased the trade with the number of a `B`.

Fix: No break erases an auction. ITCH's `B` has no quantity, and hidden orders have no execution message, so the feed cannot tell how much
it voids. The trade export is exact.

Test: `test_break_of_one_match_keeps_its_auction_in_the_prices`, and the Python book's test.

Cost: An auction whose only match is broken stays listed.
