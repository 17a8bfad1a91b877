# venue_retry_without_row_applies_twice: The venue's retry of a firm's lost transfer applied twice at a node without its audit row

Status: open in part: if the firm and the venue send the transfer at the same time, both can apply.

Found by: a model tester.

Symptom: The venue repeated a firm's lost deposit at one admin node, and retried it at another that lacked the deposit's
audit row. Both applied. No release has this bug.

Cause: Each node selected the key by its own rows: the firm's key with the row, and the venue's without it.

Fix: After generation 0, a venue's transfer without such a row first searches the sequencer's outcomes under the key of every firm, because
the account may have changed its firm. A refusal that is stored there does not refuse the venue's transfer. Before rule version 4, only the
account's current firm is asked. The search and the transfer are two steps, so the firm's transfer can apply between them. Only the sequencer could make them one.

Test: `test_venues_retry_of_a_lost_transfer_applies_once_at_a_node_without_its_row`,
`test_venues_repeat_applies_once_after_the_account_has_changed_its_firm` and `test_firms_stored_refusal_does_not_refuse_the_venues_transfer`.
`test_concurrent_equal_transfers_of_a_firm_and_the_venue_apply_once` is an expected failure.

Cost: One round trip to the sequencer for each 32 firms. Equal transfers that a firm and the venue name alike count as one: without the row,
the venue's own transfer and its repeat of the firm's are the same request, and applying both could pay twice.
