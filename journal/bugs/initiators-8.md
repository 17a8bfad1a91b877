# initiators-8: the market open closes a busy session that was resumed long before

Status: closed, an inherent limit; see docs/guarantees.md.

Result: not fixed; no fix keeps the promise that no resend enters the new day. 22a83c2 has it too.

Found by: a model tester.

Symptom: A plain client resumes and sends a request every 0.5 s, so SoupBinTCP requires no heartbeat of it. An open 20 s
later closes its session with "the trading day changed directly after a resume". It must log in again. One heartbeat
after its resends avoids that.

Cause: The open frees every UserRefNum, so a resend that arrives afterwards would be a new order and could execute a
second time. OUCH does not mark a resend. The gateway takes only a heartbeat for the end of a resume's resends.

Fix: None. Each of these rules lets a resend enter the new day:

- A timeout after the resume: a client that paces its resends, or a slow link, can exceed any timeout.
- The check for unread input of [records-2](records-2.md): it cannot see a resend that is still in the network.
- A query as the end of the resends: an unanswered query may itself be resent, ahead of an order.
- A new UserRefNum as their end: it may be the resend of a lost request, and further resends may follow, also of other
  accounts' orders that have executed.

The strictest combination was implemented and removed: a new UserRefNum more than 15 s after the resume, in a session
with one account. The busy session survived the open, but a paced resend of a lost order was accepted on the next day.

No other rule can do better. A client that paces the resends of requests that were lost with its old connection sends the
same bytes at the same times as this one, so the gateway must treat both alike. It can accept the next order, which breaks
the promise, or refuse every order until a heartbeat, which stops the busy client for good. Only a close lets both
continue. A new UserRefNum of every account would rule out a second execution, but not a first one on the wrong day.

Test: `PlainClientTest.KnownBugBusySessionSurvivesAnOpenLongAfterItsResume`.
`.PacedResendsOfLostRequestsCannotCrossTheOpen` fails with the removed rule.

Cost: None.
