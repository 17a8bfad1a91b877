# risk-9: after a day roll, orders for a moved account got no reply

Status: fixed.

Found by: a model tester of exposure, fencing and matching.

Symptom: Every number up to the previous day's highest was taken for a resend.

Cause: The day roll reached only the accounts that had not moved.

Fix: It reaches every account of the gateway.

Test: `DayRollTest.MovedAccountStartsANewSeriesOfIds`; without the fix the order got no reply.

Cost: None.
