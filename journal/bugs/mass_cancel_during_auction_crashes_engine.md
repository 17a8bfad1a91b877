# A Mass Cancel, kill or disconnect during an auction aborted every replica of the engine

Status: fixed.

Found by: a model tester of the risk check.

Symptom: All three replicas aborted with `order N is unsettled`, and again at each restart. The auction stayed half executed.

Cause: A mass cancel first settled each of the account's orders against the whole surplus at the marginal limit, and then canceled
them all. Each cancel lowered that surplus, so a later order became due after its test.

Fix: Each order is tested again directly before its cancel, and settled then. That happens exactly where 0.4.0 aborts, so the fix has
no rule version, and the first pass stays: every other log keeps its output. In 400 seeds of the random test under rule version 3, the
output equaled that of 0.4.0's engine, up to its abort in 197 of them.

Test: `AuctionTest.MassCancelSettlesTheOrdersThatItsOwnCancelsMakeDue`, `PendingWorkTest`, and `test_log_that_crashes_release_040_opens`
with a cluster that 0.4.0 wrote.

Cost: One branch for each order of a mass cancel.
