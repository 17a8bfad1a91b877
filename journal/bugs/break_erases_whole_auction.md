# Breaking an auction's last match erased the whole auction from prices, depth and the libraries' books

Status: fixed. A library's row of an auction keeps the broken shares in its total.

Found by: model testers of the history, the clients and the console.

Symptom: After a break of 1 share of 1,001, the last price fell back to an earlier trade. After the first fix, `market depth` kept 1,001. The
console marked no broken trade.

Cause: Both books stored `Q` as one trade with the last match's number, and erased the trade with the number of a `B`. ITCH's `B` has no quantity,
and hidden orders have no execution message, so the feed cannot tell how much it voids.

Fix: No break erases an auction from a book. The engine's book names the breaks that an auction may have, and the admin node subtracts their
quantities, from the trade journal, in `market depth` and `market prices`. The console marks such a row, and a broken trade in an account's events.

Test: `test_break_of_one_match_keeps_its_auction_in_the_prices`, `test_broken_trade_is_marked` and the Python book's test.

Cost: A search of the journal at the first query after a break; see [auction_breaks_delay_prices](auction_breaks_delay_prices.md).
