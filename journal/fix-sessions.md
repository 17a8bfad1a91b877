# FIX sessions: explicit acknowledgments, an own session layer, and simulation

## Problem

A Logon with ResetSeqNumFlag deletes the stored messages, and FIX does not say what the client has. The adapter guessed: from TCP
acknowledgments, from timeouts of 500 ms, 1 s and 10 s, and from the words `too low` in a Logout. Four bugs were open because of that
([finale-1](bugs/finale-1.md), [resends-2](bugs/resends-2.md), [links-4](bugs/links-4.md), [heartbeats-4](bugs/heartbeats-4.md)), and
earlier fixes had caused five more. A model tester then found three faults of QuickFIX's session class. No simulation reached the
adapter, although 82 of 463 bug records were about it.

## What acknowledges a report

| Option | Result |
|---|---|
| TCP's acknowledgment, as in 0.3.1 | It precedes the client's read, and a tunnel gives it too |
| Repeat the whole day after each reset | Loses nothing, but the usual daily reset would repeat every report. Not built |
| LastMsgSeqNumProcessed (369) | Exact, but optional, and the QuickFIX initiator of the tests does not send it. Not built |
| The answer to a TestRequest | Every FIX engine gives it, in sequence. Chosen |

The cost is one TestRequest a second while reports flow, and one round trip at a Logout. Four details were not in the first design:

- **A SequenceReset from the client voids the outstanding TestRequest.** Its answer may be among the skipped messages. With only one
  outstanding, nothing would be acknowledged again on that connection.
- **A ResendRequest lowers the acknowledged number.** An engine that answers ahead of its gap, and asks for the resend afterwards,
  would otherwise have acknowledged reports that it lacks.
- **A session message advances the number while no report is unacknowledged.** Otherwise a reset copies a day of Heartbeats.
- **A report gets its MsgSeqNum only when the client can receive it.** Before the client has accepted the Logon, after its Logout,
  after a close, during a resend and behind 4 MiB of output, it waits in one stored queue. That replaced two queues, the overwriting
  of stored messages, and the buffer for output behind a resend. Such a report was never sent, so it has no PossResend.

A client that answers a TestRequest, and never asks for its gap, has given up those reports. The raw test client did that by accident
in one test, once it answered TestRequests.

## QuickFIX's session class

| Behavior of `FIX::Session` 1.15.1 | Consequence |
|---|---|
| It sends a Logout for a bad time, CompID, BeginString or OrigSendingTime, and stays logged on | [fix-reports-after-logout](bugs/fix-reports-after-logout.md) |
| It reads the wall clock itself, for timeouts too | [fix-wall-clock-step](bugs/fix-wall-clock-step.md), and no simulated time |
| It ignores NextExpectedMsgSeqNum | [fix-next-expected-number](bugs/fix-next-expected-number.md) |
| It sends its own TestRequests, all with the id `TEST` | A second source of TestRequests |
| It registers each session in a global table | Parallel simulations would collide |

| Option | Result |
|---|---|
| Keep it, with more workarounds | The wrapper had 713 lines. It already had its own gap queue, hid a gap at the Logon, undid an increment, resent Rejects under a false MsgType, forged ResendRequests to get slices, and faked the store's creation time. Time could be injected only by interposing the C library |
| An own state machine; QuickFIX parses and validates | 526 lines in `session_engine.cpp` and `message_sender.cpp`, with the acknowledgments. Chosen |

The risk is conformance. The cluster tests with a QuickFIX initiator passed unchanged. A throwaway script also ran QuickFIX's 59
acceptance cases, as in [fix-conformance.md](fix-conformance.md). It compared message types, reject reasons and tags, resend ranges
and flags, skipped unexpected TestRequests, and ignored outbound MsgSeqNums.

| Build | Passed | Others |
|---|---|---|
| 0.3.1 | 58 | 19a does not apply |
| First version | 54 | Also 14a, whose Reject lacked RefTagID 0, and 11c, whose Reject had an extra one |
| Now | 56 | Case 6 answers with the fixed id `TEST`. Case 8 gets one more GapFill, for the TestRequest after an earlier resend |

My first silence timeout counted only received messages, and so ended a session whose request, and whose Heartbeat behind it, the
adapter itself was holding. Held input now counts as activity.

`get_unacknowledged_size` stays, for one purpose: a closed connection keeps its socket until the kernel has delivered the output. A
slow reader now writes Heartbeats, and one that reached a closed socket would cause a reset that destroys the rest.

## A Logon directly after a close

The close can be behind unread input, so the old connection still seems open.

| Option | Result |
|---|---|
| Test for a FIN | It can be in the client's send buffer. Not built |
| Send the old connection a TestRequest | Exact, but an unauthenticated Logon would cause traffic on another's session. Not built |
| Refuse only once the old socket has been empty 250 ms after the Logon | Chosen. A wrong guess costs a retry, and no report |

## Simulation

`kestrel_simulator --fix` runs the production adapter, with its SQLite file, before the simulated cluster. The checker reads only what
the client sends and receives, and the engines' logs. An order's quantity is its ClOrdID, so the two can be joined without the adapter.

- A crash needs no hook. A round is one transaction, so a crash before the commit equals one before the round, and a crash after it
  equals the loss of that round's output.
- The checker cannot see when the adapter stores an acknowledgment. It takes the answer to a later order of the same connection as proof.
- The first 100 seeds found one fault, in three of them. With the adapter's wall clock 1.5 to 8 s ahead of the gateway's, a PossResend of
  an earlier day entered. The day's age is now monotonic; see [fix-trading-days.md](fix-trading-days.md).

- One failure was the checker's. It took a report for acknowledged although a reset had queued a copy, which followed the TestRequest.
- Seeds 289 and 2000 let an old PossResend enter. The simulated open had no `request_hour`, so it was logged without its time, as by
  release 0.2.0. A restarted gateway then gives no day age, and the adapter falls back to its wall clock, which had stepped. The
  simulation now sends what an admin node sends. The fallback remains for a day that such a release opened.
- The mutant `fix_acknowledge_later_reports` survived 900 seeds, because a client that answers a TestRequest usually reads on. A fault in
  which it disconnects directly after that answer, with unread input, catches it within 100.
  `fix_logout_ahead_of_gap` likewise needed an invalid message directly behind a Logon.

Nine mutants show that the checks can fail. A seed takes about 0.2 s of CPU time.
