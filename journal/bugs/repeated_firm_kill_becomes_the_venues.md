# repeated_firm_kill_becomes_the_venues: A firm cannot end its own kill once the venue has repeated it

Status: open

Found by: a model tester.

Symptom: After a new generation, its `account reinstate` gets `forbidden`.

Cause: The repeat has the firm's key, but the venue's operator, which decides who may end the kill.

Fix: Not attempted. The venue can reinstate the account.

Test: `test_firm_can_end_its_kill_that_the_venue_has_repeated`, which is expected to fail.
