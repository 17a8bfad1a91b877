# The upgrade from 0.3.1 forgets the last trade prices

Status: open

Found by: a model tester.

Symptom: After the upgrade, a closing auction without a match set the band's middle as the official closing price.

Cause: Rules before version 3 record no price, and nothing supplies them at the activation.

Fix: None, and none was tried. The trade journal has the prices, but it is no part of the replicated state, so the sequencer's leader would have to
read it and log the prices for the engines.

Test: `test_upgrade_from_0_3_1_keeps_the_last_price`, an expected failure.

Cost: None.
