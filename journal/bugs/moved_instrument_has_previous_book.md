# moved_instrument_has_previous_book: a subscriber gave a moved instrument's book of the previous day as current

Status: fixed.

Found by: a model tester.

Symptom: While the instrument's previous engine had not started the day, both libraries returned its empty book, although the new engine had bids.

Cause: They took the first current feed that listed the symbol.

Fix: They take the feed with the latest session that lists it, and answer only if that one is current.

Test: `test_moved_instrument_has_the_book_of_the_engine_that_has_started_the_day` and `MarketDataClientTest.MovedInstrumentIsFoundWhileItsPreviousFeedIsInThePreviousDay`.

Cost: None.
