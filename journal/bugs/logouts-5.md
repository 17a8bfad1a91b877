# logouts-5: the manual said that a Logout's silent close means that every request was applied

Status: fixed

Found by: a model tester.

Symptom: Login, Enter and Logout in one write entered no order, and the close had no debug packet.

Cause: The sentence that the fix of [verdicts-3](verdicts-3.md) had added was wrong. Such an order is rejected, as the
manual says elsewhere, and a resume delivers the reject.

Fix: The sentence says so.

Test: None; no behavior changed.

Cost: None.
