# lost_transfer_without_its_row_applies_twice: A firm's lost transfer applied twice if its audit row was absent

Status: fixed

Found by: a model tester.

Symptom: After a restore or promotion, the venue repeated the transfer, and the firm's retry applied it again. If the
row arrived later, so did the venue's own retry; the first fix caused that.

Cause: Without the row, the venue's repeat used the venue's key. With it, the same request used the firm's.

Fix: After generation 0, a transfer under a firm's key first asks for the outcome of the venue's request with that id
and those arguments. A firm's operator gets it only for its own account. The opposite order is in
[venue_retry_without_row_applies_twice](venue_retry_without_row_applies_twice.md).

Test: `test_lost_transfer_applies_once_if_its_audit_row_arrives_late`,
`test_firms_transfer_applies_once_after_a_restore_without_its_row` and
`test_venues_repeat_after_a_firms_retry_applies_once_after_a_restore`.

Cost: Under rule version 4 the sequencer does this itself. Before that, such a transfer takes one more commit, and a firm's needs an account service. Two transfers that the venue and a
firm give the same id, account and amount count as one.
