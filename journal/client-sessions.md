# Client sessions: plain clients, fairness and idle cost

## Plain clients

A client that knew only OUCH and SoupBinTCP rested two orders, lost its gateway, and never heard of
the 130 shares that then executed: only a query with Kestrel's cursor restated executions.

Old Kestrel clients send the same login as plain ones, so the next packet selects the mode. A timer
was rejected: a paused old client would get the whole day and count it twice.

An earlier study proposed to send the day's executions, then the open orders, then live reports.
That buffers a whole book, and confirms no cancel while one engine is down. Only two orderings matter:

- An open quantity must follow the executions that it reflects. So only partly executed orders wait.
- A reject must wait for the fence. Otherwise a login timeout rejects the resend of a live order, and
  the client enters it again. The cost: while a group is down, a plain client's new session gets no
  `unavailable`.

A resend's outcome needs its executed quantity. An average account has 700,000 executions a day, so a
session keeps those of its 65,536 highest ids, and ignores older resends as OUCH does.

Paging made an old habit wrong. A load used to restart whenever its account was reacquired, which now
would repeat pages. A session that has received a page is closed instead.

A killed account is never fenced, so its session cannot tell a resend from a new order, and replays
nothing until reinstatement. Replaying its day from the journal alone, without a fence, is not built.

Clients of release 0.1.0 (C++, Python and FIX) were run against this gateway across a failover with a
missed fill, and counted each fill once.

## Abandoned logins

A login that was delayed at one gateway could complete after the client's next one, and send an order
that the later end marker had declared dead.

| Option | Result |
|---|---|
| Reject held requests at a disconnect | Chosen, but the disconnect can be lost |
| Send Login Accepted only after the grant | Exact for a client that waits for it. But in a sequencer outage every client would abandon a login a second |
| Close the session if the account had any event between login and grant | A gateway with a stream gap would close every login |
| The same, only if the grant took over 100 ms | Chosen too |

What remains needs both a lost disconnect and either a client that gives up within 100 ms, or one that
sends orders before Login Accepted to a gateway that has not read the login yet.

## Fairness

Four flooding clients got 20 to 48% of a light client's orders refused, because all shared one queue
for each engine. A session now has a window of unanswered requests at each engine, and is not read
beyond it. In the same test the light client got 275 of 275 accepted, on a host with a load of 50.

- One window for all engines would stop a session's cancels at healthy engines during an outage. So
  windows are by engine, and one that has been silent for 20 ms does not count. The backlog then grows,
  and `overloaded` goes only to sessions with over 128 requests in it.
- A fixed window either throttles a busy session over a 5 ms round trip, or queues hundreds of
  microseconds on rings. The window follows the round trip, from 128 to 4,096. These bounds are
  reasoned, not tuned on a quiet machine.

Under memory pressure, every backlog over 2 KiB used to be closed. Now only the largest is. Restated
orders do not count, since the gateway's own tables are larger, and a disconnect would repeat them.

## Idle sessions

15,000 sessions at one heartbeat in 100 ms are 150,000 writes a second. Only Kestrel's clients need
that rate, so other sessions share 2,000 a second, down to the protocol's one each. Heartbeats also
have their own list, behind reports. The median round trip was 1.95 ms with 15,000 idle sessions and
1.98 ms without, on the same busy host.

## Returning after a failover

A blind move back costs a `login_timeout` if the gateway is paused, and leaves a login that later takes
the accounts. A TCP connect proves nothing, because the kernel accepts it. The clients instead ask to
resume a session that cannot exist: only a serving gateway rejects that, and it takes no account.

## Open: a resend on a killed account

Holding a plain session's rejects until reinstatement gives every resend its true outcome, and passed the tests. It was
not adopted, because 0.1.0 promises `account_killed` for a killed login's orders, and such a client would wait without an
answer. Telling a resend from a new order needs each engine's highest order id, which only a fence returns. The fix is a
read-only engine query, answered after that engine has applied the kill.
