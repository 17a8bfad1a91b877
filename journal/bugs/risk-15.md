# risk-15: a Mass Cancel that was a resend, or was rejected, still canceled orders

Status: fixed while every engine answers. leads-8 has the same cause.

Found by: model testers of exposure and of other testers' leads.

Symptom: During a login or a hold, a Mass Cancel with a used or invalid UserRefNum canceled orders. A faithful resend
canceled an order that a later Modify had changed.

Cause: A held Mass Cancel was applied to the known orders before its number was checked.

Fix: It is applied only once its number is known to be valid and unused, which takes every engine's fence reply. A Mass
Cancel with a sell filter reaches every engine that has any of the account's sells, so that the engine knows its number.
If an engine has not replied 250 ms after the first, no gateway can know what that engine has seen. The Mass Cancel then
applies at each engine that has not seen its number, and is confirmed when the last has replied; it is never rejected
afterwards, unless the account moves or the day changes. The alternative was to refuse every Mass Cancel of a new
session while one engine is down.

Test: `RequestOrderTest.MassCancelWithAUsedOrInvalidIdCancelsNothing` and
`ResentMassCancelDoesNotSelectAnOrderThatWasModifiedAfterIt`; without the fix each canceled orders.
`TakeoverTest.DelayedFenceBlocksOrdersButNotCancelsAtOtherEngines` had expected a Mass Cancel that was applied and then
rejected.

Cost: While an engine is down, a new session's Mass Cancel starts up to 250 ms later. A Cancel that follows it, of an
order that it may select, waits with it.
