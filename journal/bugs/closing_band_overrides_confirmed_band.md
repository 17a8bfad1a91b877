# The closing band replaced a band that the desk had set during the closing auction

Status: fixed under rule version 4.

Found by: a model tester of the risk check.

Symptom: `set-bands 99 101` exited with 0 during a closing auction, and the next day traded at 108.

Cause: The band change completed the auction first, so the auction's status reached the sequencer after the desk's event. The
sequencer then set the closing band unconditionally.

Fix: The sequencer sets no closing band if the desk's newest one was unconfirmed at the auction's start, or followed that. The first fix required
that it differ and be unconfirmed at the auction's end, and a tester showed that a repeat of the present band was then still replaced.

Test: `ClosingBandTest`.

Cost: One checkpoint entry for each instrument whose band has changed.
