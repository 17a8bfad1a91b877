# fix-accepted-order-not-live: FIX guessed the outcome of an order that closed while it was disconnected

Status: fixed under rule version 4. If the login has also missed a cancel, or an unknown order's expiry, the orders of that absence are Done for Day, which is true but less exact

Found by: a model tester.

Symptom: Orders that the drop copy showed as New and Expired got Rejected with `not_live_after_reconnect` in their
session. Likewise, an applied replace or cancel whose answer was lost got an OrderCancelReject, and an order that the desk
had canceled was Expired. No execution was missing.

Cause: A gateway restates only open orders and executions, and the adapter reported the likeliest outcome for the rest.

Fix: The adapter claims only what the end marker proves. An order is Rejected, and a replace refused, only if no engine has logged its UserRefNum. A cancel is refused only if it
was never sent. An order is Canceled only if its day is open or its cancel was confirmed. Anything else is Done for Day, which says only that the order is not working, and has the ClOrdID of a request that may have been applied.

The exact outcome is in the order record, but the trading adapter has no operator's token and needs no admin node. An engine cannot know which answers were lost, so it would have to keep every closed order of the day.

For Expired, it keeps 4 bytes instead: each account's sum of a hash of the day and UserRefNum of every order that has expired. The fence reply and the end marker have that sum. The adapter adds each expiry that it reports
to its stored copy. If the difference is the sum of exactly the accepted orders that are gone, they have expired. Any other set matches with a probability of 2^-32, as a corrupt block does its CRC.

Two cheaper proofs are unsound. The stream cannot exclude a cancel, because an engine cancels on its own, as for a reserved price. A count of expiries is equal if one order was canceled and an unknown one expired.

Test: `test_accepted_order_whose_answer_is_lost_is_not_reported_as_rejected`, `test_order_that_the_desk_canceled_is_not_reported_as_expired` and
`test_applied_replace_whose_answer_is_lost_is_not_refused`. For Expired: `test_order_that_expires_while_its_session_is_disconnected_is_expired`, `test_missed_expiries_are_verified_day_after_day`,
`test_expiry_of_another_clients_order_does_not_stand_for_a_canceled_one` and `EngineTest.FenceReplySumsTheExpiriesOfEveryDaySinceRelease041`.

Cost: An order that reached no engine is Done for Day, if a later one did or its day has passed. A recovery after a missed expiry reads the stored open orders twice. The state directory has one more table, which 0.4.0 ignores.
The checksum uses reserved bytes of the engine's account and the fence reply. It fails once after an engine has left the account's set, or if the session has seen an expiry before the activation.
