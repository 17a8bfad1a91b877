# repeated_uncross_has_later_result: A repeated `instrument uncross` returned a later auction's result

Status: fixed

Found by: a model tester.

Symptom: The reply had the original sequence, and another auction's price and quantity.

Cause: It read the instrument's current status.

Fix: It reads the stream from the action's sequence to the status that ends the auction. If the journal lacks that, both
fields are null.

Test: `test_repeated_uncross_has_the_result_of_its_own_auction`.

Cost: The admin node reads the auction's events once.
