# connectors-12: messages behind a sequence gap crashed the FIX adapter, exhausted its memory or bypassed its holds

Status: fixed. connectors-9, connectors-2, fix-3 and leads-20 have the same cause.

Found by: a model tester.

Symptom: 30,000 Heartbeats behind a partly filled gap overflowed the stack, and orders there took 1.1 GiB. After a
reset, one request was skipped. Requests behind a gap ran at once: a mass cancel hit a later order, a live order was
reported as rejected, and an order got `unavailable` without waiting.

Cause: They were in QuickFIX's queue, which is unbounded, outlives a reset, and is processed recursively in the call
that fills the gap.

Fix: No message enters that queue. `GapQueue` keeps at most 256, sends the ResendRequest, and returns each message to
the input, where the usual holds apply. An order is stored only when no reconciliation is queued. A gap within a resend
is requested again.

Test: `test_messages_behind_a_partly_filled_gap_are_bounded`, `test_reset_forgets_the_messages_behind_a_gap`,
`test_mass_cancels_behind_a_gap_spare_later_orders` and `test_order_behind_a_gap_waits_for_a_failover`. They fail on
22a83c2. 58 of QuickFIX's 59 FIX 4.4 acceptance cases pass, as before.

Cost: An invalid message that is ahead of a gap gets its Reject in sequence instead of at once.
