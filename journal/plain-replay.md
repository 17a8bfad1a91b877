# Live reports during a plain client's replay

## Problem

A partly executed order's restatement must follow its replayed executions, and its live reports must follow the restatement. So the
gateway withheld them, and closed the session above 65,536. An account with 2,500,000 executions and 20,000 more a second could
never log in: [busy-plain-login](bugs/busy-plain-login.md).

## Options

| Option | Result |
|---|---|
| A higher limit, or a faster replay | The need is the replay's duration times the live rate, and neither has a bound |
| Replay the withheld executions from the journal too, until few remain | It never ends if the live rate exceeds the replay's, which was 70,000 to 200,000 a second. The bench's busiest account would have about 125,000 at peak |
| Restate the order first, with its quantity before the day's executions | A client that kept its state drops the executions that it knows, and would overstate the order |
| Always send live reports at once, and restate the order last, with their effect | Memory depends only on the number of orders. But every plain client could get a report before its order, and a client whose Restated query is still in transit needs the old order |
| **The same, but only above the limit** | Chosen. Each login that completed before gets the same bytes |

The released reports are exempt from the backlog limit, because the client had no time to read them.

With the limit set to 0, 1,500 simulator seeds with 1,272 plain recoveries passed. The login above now gets its end marker after 12.3 s and
2,745,800 executions.
