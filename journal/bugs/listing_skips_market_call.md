# listing_skips_market_call: an instrument that is added during the market's call trades at once

Status: fixed under rule version 4.

Found by: a model tester, who set up a venue from the manual.

Symptom: An instrument that was added between `market call` and `market uncross` traded continuously, before the open or after the close. So did one that
was added after the closing auction.

Cause: An engine applies `market call` to each instrument that it has, and nothing kept the phase of the market itself.

Fix: The sequencer keeps it (`MarketCall`), in its checkpoints and across generations, and puts it into the event that adds an instrument, with the elapsed part of a
timed call. The engine applies both in one command. State in each engine was rejected: the sequencer would still need a copy for an added engine and for a
genesis. A halt already covered new instruments, and no instrument can move during the market's call.

Earlier rules recorded no such phase, so the activation and a restore of their backup take the one that all instruments share. A timed call's start is then unknown: a new instrument gets up to its whole duration, as long as another is still in it.

Test: tests/cluster/test_listing_phase.py, of which 15 of 18 cases failed before; `MarketCallTest`; `AuctionTest.ListingJoinsTheRestOfATimedCall`. The simulator checks each listing during an untimed call.

Cost: A checkpoint section of the sequencer, and one branch for each of its commands. Nothing on the order path.
