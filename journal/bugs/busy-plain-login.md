# busy-plain-login: a busy account's plain client could never complete a login

Status: fixed.

Found by: a model tester.

Symptom: With 2,500,000 executions that day and a partly executed order that kept executing, each login was closed during its replay.

Cause: The gateway withheld every live execution until the replay ended, and closed the session above 65,536.

Fix: It releases them at that limit, and restates the partly executed orders with their effect; see [the options](../plain-replay.md).

Test: `BusyAccountTest` and `PlainRecoveryTest.DeferredOrdersReflectTheLiveReportsThatPrecedeThem` fail without the fix.

Cost: Such a login gets live reports before their order's restatement, which has state `D` if the order has closed.
