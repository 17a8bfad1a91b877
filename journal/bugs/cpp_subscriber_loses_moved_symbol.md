# cpp_subscriber_loses_moved_symbol: A C++ subscriber had no book of a moved instrument while its previous engine was down

Status: fixed.

Found by: a model tester.

Symptom: `MarketDataClient::find_instrument` returned null, although the instrument traded on its new engine. 0.4.0 has the bug, but not in Python.

Cause: It stopped at the first book that listed the symbol, also if that book was not current.

Fix: It returns the first current book's instrument.

Test: `MarketDataClientTest.MovedInstrumentIsFoundWhileItsPreviousFeedIsNotCurrent`.

Cost: None.
