# K27: the audit passed a record with a plain client's executions out of order

Status: fixed. K30 is fixed with it.

Found by: a model that reviewed the audit's changes.

Symptom: The audit sorted a plain client's executions before it compared them, accepted the closing of any session as a
delayed login, and let any Replace overtake that did not exceed its original's first quantity (K30). It also had no
rule for a dropped cancel or for a plain session's answers, and never asked for a balance in an end marker.

Cause: The first rules were widened after failing runs. Live executions may precede the replay, which needed separate
sequences and not a sort.

Fix: Restated and live executions must each be in the export's order, and restated ones oldest first across engines. A
delayed login is one of at least 100 ms that has no ack; that rule at once found a gateway that served such a login's
held requests before it closed the session. Nothing overtakes. New rules require that a reduction precedes the ack of a later
order, that the next UserRefNum is unused, that a resend gets its true outcome, and that an order unknown to a plain session
never trades. The fault `control-delay` keeps kills pending.

Test: `test_rules_fail_on_a_defective_record` has a mutated record for each rule. On 22a83c2 the audit now fails: 100 s of
`control-delay` gave five live orders that an end marker had declared dead and one false `account_killed`, and 50 s of
mixed faults gave a Replace that overtook a held Mass Cancel. 100 s beside 200,000 orders/s gave two end markers whose Filled
was ahead of their sequence.

Cost: One more audit of about 15 s in `scripts/test`.
