# links-8: a FIX order in flight at a start of day was booked to the previous day

Status: fixed. The fix of fix-8 had caused the first symptom.

Found by: a model tester.

Symptom: After the next logon, every resent order of that day got `possible_duplicate`. Once the order had closed, its
ClOrdID was accepted again.

Cause: The day's first UserRefNum was taken to be the next unsent one, so the order's number looked like another
client's. The order moved to the new day, but its ClOrdID did not.

Fix: The day's first number follows the last one that was accepted before the roll, and an order's ClOrdIDs move with
it.

Test: `OrderInFlightAtAStartOfDayIsOfTheNewDay`; both of its checks fail without the fix.

Cost: None known.
