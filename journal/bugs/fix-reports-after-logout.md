# fix-reports-after-logout: the FIX adapter entered orders after its own Logout, and a reset lost their Trades

Status: fixed.

Found by: a model tester.

Symptom: A Heartbeat with an old SendingTime got a Logout. The order behind it executed, and its reports followed that Logout.

Cause: QuickFIX's session stays logged on after its Logout for a wrong SendingTime, CompID, BeginString or OrigSendingTime.

Fix: The adapter has its own [session layer](../fix-sessions.md), in which one function sends that Logout and ends the output.

Test: `NoOrderEntersAndNoReportFollowsTheAdaptersLogout` and `test_no_order_enters_after_the_adapters_logout`.

Cost: None.
