# The closing band replaced a band that the desk had set during the closing auction

Status: fixed under rule version 4.

Found by: a model tester of the risk check.

Symptom: `set-bands 99 101` exited with 0 during a closing auction, and the next day traded at 108.

Cause: The band change completed the auction first, so the auction's status reached the sequencer after the desk's event. The
sequencer then set the closing band unconditionally.

Fix: The sequencer keeps the sequence of each instrument's newest band, and sets no closing band while the engine has yet to confirm that one.
That also covers an auction that ends by itself while the command is on its way.

Test: `ClosingBandTest`.

Cost: One checkpoint entry for each instrument whose band has changed.
