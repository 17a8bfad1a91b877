# orders-1: a Cancel waited out a gap or a login behind a held Replace, and its order executed

Status: fixed. The fix of K10 had introduced it, and no release had it.

Found by: a model tester of order entry, who reviewed the fix of K10.

Symptom: With another engine down, a restated order stayed live for all of `login_timeout` after its Cancel and a Mass
Cancel. In a gap it stayed live for `gap_timeout`.

Cause: A reduction waited for a conflicting held request, whatever that request was waiting for.

Fix: Once a reduction of a live order has waited for 50 ms, the requests before it that wait for a login, a gap, the
open or a stalled engine get their temporary reject at once. The outcomes are those of one request at a time with a
shorter timeout. stall-timeout and login-is-no-outage narrowed what counts as an outage. The reduction cannot simply go
first: that would undo the held Replace and refuse later orders that fit (leads-7).

Test: `RequestOrderTest.CancelOfALiveOrderDoesNotWaitOutALogin`, `CancelOfALiveOrderDoesNotWaitOutAGap` and
`CancelOfALiveOrderDoesNotWaitOutAStalledEngine`; without the fix nothing was canceled.

Cost: Such requests, and unrelated ones before the reduction, are refused although the outage might have ended in time.
