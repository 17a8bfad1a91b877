# The repeat of an applied `instrument add` or import was refused after the upgrade

Status: fixed before its release.

Found by: a model tester.

Symptom: An action that rule version 3 had applied got `request_id_conflict` when it was repeated under rule version 4.

Cause: Only the newer request has `reference_price`, and the sequencer's hash of a request includes it.

Fix: After a conflict, the admin node also tries the request without the price, as a repeat only.

Test: `test_repeat_of_a_listing_is_a_duplicate`.

Cost: A true conflict takes twice as many requests to the sequencer.
