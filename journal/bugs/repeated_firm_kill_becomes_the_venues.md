# repeated_firm_kill_becomes_the_venues: A firm cannot end its own kill once the venue has repeated it

Status: fixed

Found by: a model tester.

Symptom: After a new generation, its `account reinstate` gets `forbidden`.

Cause: The repeat has the firm's key, but the venue's operator, which decides who may end the kill.

Fix: The repeat names the firm of the lost row. Under rule version 4, the sequencer records the kill or suspension as that firm's, if the firm
could issue it itself.

Test: `test_firm_can_end_its_kill_that_the_venue_has_repeated`.

Cost: None. A kill waits for no audit record, so at a node that has not read the row it is the venue's own.
