# FIX: recorded clients under faults

## Method

A model tester who wrote none of the adapter recorded eight clients on a loopback cluster, each behind its own TCP relay. Six were
QuickFIX initiators: without a reset, and with ResetOnLogon, ResetOnLogout or ResetOnDisconnect. Two were raw clients that reset at
random, also within a session, and used NextExpectedMsgSeqNum. One of each kind had cancel on disconnect. They sent orders, replaces,
cancels, mass cancels, reused ClOrdIDs, and a PossResend of each unanswered order, at 50 or 400 requests a second each.

Up to three faults overlapped: a kill, stop or pause of the adapter; a cut, delayed or unread connection; a client's restart; a kill or
pause of a gateway or a leader; a whole engine or all gateways down for 6.5 s; an account's kill; an OUCH login to the account; and a
roll with a close of 0.02 to 3 s. Four runs upgraded a live cluster and state directory from 0.3.1. The scripts were throwaway.

| Promise | Check |
|---|---|
| Every execution arrives | Each row of `trades export` has a Trade with its terms, or `unknown_execution` after an OUCH login. No other Trade exists |
| A repeat is marked | A known ExecID has PossResend or PossDupFlag, and equal fields |
| No order enters twice, after its reject or on a later day | By SecondaryClOrdID, the sending time and the open's sequence |
| No cancel hits another order | Each Canceled has a request or a documented cause |
| Reports match the book | CumQty and LeavesQty add up, and the open orders equal `account show` |
| No session stays blocked | After the faults, each client enters two orders |

## Results

29 runs had 577,945 requests, 318,798 exported rows, 1,159 faults and 106 rolls. Four of them ran after the last fix.

| Find | Outcome |
|---|---|
| 9 delayed resends entered a later day | [Fixed](bugs/fix-delayed-resend.md). None did in the 18 later runs |
| A rejected Heartbeat ended the TestRequests | [Fixed](bugs/fix-rejected-answer.md). Found by reading |
| A band change stopped all output for 6 s | [Fixed](bugs/fix-mass-event.md). It was known |
| An initiator with only ResetOnLogout was refused for minutes | Its one Logon with the flag was lost in the relay, and no acceptor can know of that reset. The manual now asks for ResetOnLogon too. It blocked a client in 2 runs; later runs set that option before the final check |
| A PossResend from two days before got `stale_order`, although its original had filled | ClOrdIDs are kept for two days. The manual now says what the reject means |
| A raw client stopped reading reports in 1 run | The test client's fault: it discarded a message ahead of its gap, and never asked for it |

Every client that was not blocked got every execution. About 2,500 orders got `stale_order` on their own day, nearly all within 5 s
of an open, while a fault or a short close kept the confirmation from preceding it. The other 32 had been queued before a Logon.

Not covered: a power loss, clock steps, a lost state directory and new generations, which the cluster tests have.
