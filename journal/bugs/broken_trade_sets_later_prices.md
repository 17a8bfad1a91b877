# A broken trade sets the reopening price, the official close and the next day's band

Status: open. No fix was tried. The manual says that a break changes no price.

Found by: a model tester.

Symptom: After the break of an erroneous trade at 90, a close without a match is at 90, and not at the last valid trade of 100. A band that
excludes 90 avoids that.

Cause: An engine keeps only each instrument's last price, so it has nothing to return to.

Fix: The break's command needs the newest unbroken trade of the instrument, which only the journal has, and the engine must adopt it only if
nothing has traded since. The sequencer's last prices need the same change.

Test: `test_broken_trade_sets_no_closing_price`, expected to fail.
