# FIX: the trading day of a request

## Problem

A day order that was sent before a close must not enter the next day, but FIX 4.4 does not name a request's day. An order
can wait in a tunnel, a socket or a paused adapter for longer than the market is closed. Until 0.3.1 the adapter inferred
when it was sent, from SendingTime and the kernel's timestamps. Each fix left a remainder or caused a new fault, because a
delay, a clock offset and a clock step give the same timestamps: [versions-3](bugs/versions-3.md),
[rolls-3](bugs/rolls-3.md), [backlogs-1](bugs/backlogs-1.md), [backlogs-4](bugs/backlogs-4.md) and
[forward-clock-step](bugs/forward-clock-step.md).

## Options

| Option | Result |
|---|---|
| Estimate each arrival from SendingTime and the socket (0.3.0) | A forward step hides a wait, and a step back looks like one. With four sessions of whole seconds and 2,400 orders a second, a roll after a pause of 0.4 s had 2,340 to 2,706 false rejects |
| The same, with a TestRequest only in doubt (0.3.1) | 0 to 72 false rejects there. An old order still entered if the step was within 250 ms of its wait, if its Logon waited too, or if the answer took over 2 s. 308 lines, and two tables in the manual |
| Require TradeDate | Exact, but the exchange has day numbers and no dates, and stock clients do not send the field. Not built |
| A TestRequest at the open, refusing all that precedes its answer | No old order enters, but every client loses the day's first round trip. Not built |
| **A TestRequest at the close, and the Logon answer** | Chosen. No clock is involved for a client that waits for the Logon answer and answers TestRequests |

The last option had been rejected once, because a client that sends before it reads loses its first order of each day,
and valid orders behind a stall are refused. That weighed a safe refusal against a wrong approval. A FIX engine answers a
TestRequest by itself, long before the next open.

## Details

- The Logon answer is sent before the end marker has the day, so that a client can cancel while an engine is down. It
  confirms the marker's day only if the session had one System Event `S` and no failover. An epoch cannot be compared with
  DayStartSequence instead: it counts per account.
- A message counts as preceding the Logon answer until the socket is first found empty. That is checked before the answer
  is written, so a prompt client's order never counts.
- Without a confirmation, a request is judged by its timestamps, with the permitted clock skew as the margin. Refusing it
  outright would refuse the first orders of a mid-day logon whose gateway failed. Letting timestamps also override the
  confirmation of an earlier day would be simpler, but a clock that is over 120 s ahead would then hide a wait.
- The age test applies to PossDupFlag too, and a resend never gets the next day's number: during the close it passes as a
  request of the old day, and could otherwise meet the open at the gateway.
- An order carries its confirmed day as TradingDay. The gateway holds it while it withholds `S`, so the adapter's own wait
  for the last expiry ([rolls-6](bugs/rolls-6.md)) is deleted too.
- A restore can repeat a day number, so a confirmation has a generation. A new generation keeps it only for the day that
  it continues.

## Measurements

Four QuickFIX initiators sent about 1,500 orders a second in all, through six rolls a run. Each build ran three times,
alternately, on 4 shared cores of a host with a load average of 60 to 90. No order entered a later day in either build,
because these clients have exact clocks and no tunnel. The table counts the orders that were refused although the market
was open at their sending.

| Roll | 0.3.1 | Confirmed days |
|---|---|---|
| A close of 0.3 s | 0, 0, 0 | 0, 0, 0 |
| `day start` directly after `day end` | 0, 0, 0 | 0, 0, 0 |
| The adapter is paused from before the close until after the open | 0, 0, 108 | 848, 786, 782, all within 118 ms of an open |

The last row is the price. If the adapter misses the whole close, no Heartbeat can precede the day's first orders.

## What failed

The day's age was first the adapter's wall clock minus DayStartTime. The simulator showed that a PossResend of the previous
day then enters if that clock is ahead of the gateway's, or steps forward, by more than the close. The age now comes from
the gateway's answer and the monotonic clock.

A `possible_duplicate` frees its ClOrdID if the resend is of an earlier day. With the age test alone, a TransactTime in
whole seconds made a live order from the day's first second look older than the day, and its next copy was entered.
`test_resend_of_a_live_order_is_not_stale_after_the_state_is_lost` showed that. Refusing needs "may be older" and freeing
needs "is certainly older", so the latter has a margin of 1 s.

## Delayed resends

The age test subtracts a resend's age from its arrival, so the resend looks younger by its own delay, and by a backward step of
the client's clock. A recorded run showed that a delay of 0.4 s and a close of 0.1 s suffice
([fix-delayed-resend](bugs/fix-delayed-resend.md)).

| Option | Result |
|---|---|
| The stored ClOrdIDs | They already answer every resend whose original arrived. One whose original was lost has none |
| The confirmed day alone | It shows that the resend was sent after the close, and nothing about its original |
| The margin of 120 s for every resend | Right, but refuses each resend of a day's first two minutes, after any close |
| Only compare with the SendingTime of a Heartbeat from the close | Refuses no valid resend, but misses every client that reconnects, which is when originals are lost |
| **Bound the client's clock by its replies** | Chosen |

A client stamps a message after it has read the Logon answer, or the TestRequest that it has answered. SendingTime minus the
adapter's time of that is thus an upper bound of the client's clock offset, whatever the delays. The least such bound gives a time
on the client's clock that is certain to follow the open. The first SendingTime after the confirmation is certain to follow the close.
A resend must be no older than one of them, or pass the margin of 120 s. The age test stays: after a forward step of the client's
clock, only it refuses an order from before the close.

No rule can also accept every valid resend. Take a client whose replies are all delayed by d, and which resends an order from just
before a close shorter than d. A client whose clock is d behind, and which reacts d later, sends the same bytes at the same times
for an order of today. So one of the two gets a wrong answer or a refusal, and the adapter now refuses. Likewise, an order from
before the close and before a backward step has the same TransactTime as one from after both. Only the 120 s margin separates those,
and a clock that steps back by more than a whole close does not justify it.

## The day's age

The gateway's answer was still its wall clock less a wall time: its own from the open, or the sequencer's
([fix-gateway-clock](bugs/fix-gateway-clock.md)). Too high an age admits an old resend. Too low an age refuses a valid one, and beyond
1 s it can free the ClOrdID of a live order if the adapter has also lost its state. So a bound is not enough.

| Option | Result |
|---|---|
| The time since the gateway first saw the day | Never too high, but too low by hours after a gateway's restart |
| The age in each status reply of the stream | A backup's log time can be an hour ahead before it applies a view's first entry, so only a leader could answer, and a login could precede its answer. Not built |
| **The age in each login reply, in log time** | Chosen. It is replicated output, and precedes every session |

After all sequencer replicas were down, or in a new generation, no monotonic clock spans the gap. The age is then the difference of two
readings of the wall clock that the replicas choose by vote. Omitting the gap would refuse the resends that
`test_order_of_today_is_not_stale_after_the_gateways_restart` requires to enter.

Other comparisons of two hosts' wall clocks were searched for. A fence reply's commit time is clamped to the round trip, request ids
have days of margin, and the rest are metrics.
