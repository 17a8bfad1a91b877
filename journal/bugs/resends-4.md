# resends-4: one UserRefNum gets Rejected and then Accepted

Status: fixed

Found by: a model tester.

Symptom: An order for a newly bound account got `stream_gap` or `account_not_authorized`. Its resend after a resume was
accepted, so a client that also retried it with a new number had two orders.

Cause: The reject for an unknown UserRefIdx used up no number, because no account existed to record it.

Fix: The session keeps the day's highest such number for each index, and passes it to the account once that is bound.

Test: `LoginTest.RejectBeforeABindingUsesUpItsOrderId` fails without the fix.
`IntradayChangeTest.NewLoginGainsAccountsAndEndsWhenDisabled` had reused the rejected number, against the manual. It now
expects no reply to that number, and Accepted for the next.

Cost: A client that reuses such a number gets no reply.
