# venue_retry_without_row_applies_twice: The venue's retry of a firm's lost transfer applied twice at a node without its audit row

Status: fixed

Found by: a model tester.

Symptom: The venue repeated a firm's lost deposit at one admin node, and retried it at another that lacked the deposit's
audit row. Both applied. No release has this bug.

Cause: Each node selected the key by its own rows: the firm's key with the row, and the venue's without it.

Fix: After generation 0, a venue's transfer without such a row first asks for the outcome under the key of the account's
firm. A refusal that is stored there does not refuse the venue's transfer.

Test: `test_venues_retry_of_a_lost_transfer_applies_once_at_a_node_without_its_row` and
`test_firms_stored_refusal_does_not_refuse_the_venues_transfer`.

Cost: After generation 0, a venue's transfer needs an account service, and one more commit if the account has a firm.
The node asks only for the account's current firm, so a retry at a node without the row still applies again if the
account has changed its firm in between. That case has no test.
