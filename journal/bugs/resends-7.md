# resends-7: the libraries dropped the cancel of a replace whose failure was undelivered

Status: fixed.

Found by: a model tester (Python); the C++ cases by reading.

Symptom: The Python library had read a replace's Rejected, but the application had not, and canceled the replace. The
original order stayed open, and `log_out` succeeded. In C++, a callback that preceded a failed replace's resolution
lost such a cancel too, or had it refused in a new session.

Cause: The replace's table entry, the only link to the original order, was erased before the application had the
outcome. A remainder of initiators-6.

Fix: Both libraries keep that link until the outcome is delivered: C++ until its callback, Python until a `poll_events`
starts with an empty queue. Keeping it while the original order is open would turn every late cancel of a rejected id,
which has no effect in the releases, into a cancel of another order.

Test: `RecoveryTest.CancelOfAFailedReplaceAppliesToTheOriginalOrderUntilItsResolution`,
`test_cancel_of_an_already_failed_replace_chain` and
`test_cancel_of_a_replace_with_an_unprocessed_reject_applies_to_the_original_order`. Each fails without the fix.

Cost: In Python, a cancel of a rejected replace before the next `poll_events` cancels the original order even if the
application has just seen the Rejected.
