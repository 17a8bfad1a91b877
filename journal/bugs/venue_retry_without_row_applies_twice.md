# venue_retry_without_row_applies_twice: The venue's retry of a firm's lost transfer applied twice at a node without its audit row

Status: fixed under rule version 4. Before its activation the sequencer must compute what 0.4.0 does, so two such transfers that are sent at once can both apply.

Found by: a model tester.

Symptom: The venue repeated a firm's lost deposit at one admin node, and retried it at another that lacked the deposit's
audit row. Both applied. After a first fix, they still did if the firm and the venue sent the transfer at the same time.

Cause: Each node selected the key by its own rows: the firm's key with the row, and the venue's without it. The first fix searched the sequencer's
outcomes and then sent the transfer, and the other party's transfer could apply between those two steps.

Fix: A transfer carries the text of its request id (`TransferRequest`). After generation 0 the sequencer derives the other keys from it, in the command
that applies the transfer: the venue's for a firm's transfer, and every firm's for the venue's, because the account may have changed its firm. An applied equal
transfer makes it a duplicate, and a pending withdrawal makes it wait. A refusal that is stored there does not refuse it. A transfer that was sent
before the activation and arrives after it gets `unavailable`, and is resent in the new form. The admin node's search and its two datagram kinds are deleted.

Test: `test_concurrent_equal_transfers_of_a_firm_and_the_venue_apply_once`, `EqualTransferTest`,
`test_venues_retry_of_a_lost_transfer_applies_once_at_a_node_without_its_row`,
`test_venues_repeat_applies_once_after_the_account_has_changed_its_firm` and `test_firms_stored_refusal_does_not_refuse_the_venues_transfer`.

Cost: A new message under rule version 4, and one hash for each firm in a venue's transfer, 64 to a slice. Equal transfers that a firm and the venue name alike count as one: without the row,
the venue's own transfer and its repeat of the firm's are the same request, and applying both could pay twice.
