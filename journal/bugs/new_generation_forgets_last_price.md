# A restore or a new generation forgets the last trade prices

Status: fixed

Found by: a model tester.

Symptom: After a trade at 108, the official closing price was 100, a match at 108 started a volatility call, and a call was an opening instead of a
reopening.

Cause: The genesis had no last prices, and the sequencer did not know which were of the current day.

Fix: Under rule version 4, the sequencer moves the day's prices to a second table at each day start, and the genesis has each instrument's last trade.

Test: `test_last_trades_and_kill_owners_survive`, which compares a restart, a new generation, a restore and a promotion.

Cost: One checkpoint section; the code for each trade is unchanged. A price from before the first day start under version 4 counts as today's. A new
generation under version 3 still has no prices, so that 0.4.0 can read its genesis.
