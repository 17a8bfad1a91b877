# firm_deposit_applies_twice_after_new_generation: A firm's lost deposit applied twice in a new generation

Status: fixed

Found by: a model tester.

Symptom: The venue repeated the audit row with its request id, as the runbook says. The firm's program then retried the
id, and the deposit applied again. `repeated_firm_transfer_applies_twice` is the same bug.

Cause: Each firm has its own request ids, and the venue's repeat used the venue's.

Fix: An admin node indexes the firms' audit rows whose sequence is void (`LostRequests`). A venue request with such a
row's id and hash is sent under the firm's key, so either order of the two repeats applies once, and two firms can share
an id. See [request outcomes](../request-outcomes.md).

Test: `test_venue_repeats_a_firms_lost_transfer_under_the_firms_id`.

Cost: After generation 0, a venue's transfer waits until its admin node has read its audit files, which after a restart
means all of them. [A later fix](lost_transfer_without_its_row_applies_twice.md) covers a row that the node lacks.
