# The official closing price could be outside the band

Status: fixed under rule version 4.

Found by: a model tester of the operator's tools.

Symptom: With a tick of 1 and the band 100.2 to 100.8, the closing price was 100.

Cause: Only `set-tick` and the CSV reader required a multiple of the tick within the band.

Fix: The sequencer also refuses such a band in `set-bands` and `add`. One that is already stored stays until it is replaced.

Test: `test_band_without_a_multiple_of_the_tick_is_refused`.

Cost: None.
