# changed-auction: an order for the open executed in the closing auction

Status: fixed

Found by: a model tester.

Symptom: An instrument was still in its opening or volatility call at `market call --auction closing`. Its orders with cross
`O` or `H` then executed at the close, and moved the closing price.

Cause: The cross was checked only at entry, and every auction takes the whole auction-only lane.

Fix: A `call` that changes the auction cancels those orders with `I`. Market orders without a cross share the lane, and stay.
Refusing that `call` was rejected: one instrument's volatility call would block the market's close.

Test: `test_order_for_one_auction_never_executes_in_another` in tests/cluster/test_auctions.py.
