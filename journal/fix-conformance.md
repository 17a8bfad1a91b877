# FIX: the dictionary, trading days and slices

## Problem

Outside clients reproduced four faults. A second SecurityAltID entry was a "repeated tag". An EncodedText that
contained SOH was garbled, as was its resend, so the session was blocked for good. An order for a put option bought
the stock. One session's resend or logon with 200,000 orders stopped all others for seconds. Reading found more of
each kind, listed below.

## Where the dictionary comes from

| Option | Result |
|---|---|
| Debian 12 | `libquickfix-dev` has no `spec/` directory. Its generated headers have fields and groups, but not the values of each FIX version |
| conda-forge | No QuickFIX package |
| Declare more groups in code | That approach caused the first fault. Not built |
| QuickFIX's `FIX44.xml` (commit 214d9ffe), unmodified, with its licence, compiled in | Chosen. The tests' initiator now validates the adapter's output against it too |

Until 0.3.1 the build made TransactTime optional, because the first release documented requests without it. It is now
required, as in FIX 4.4: [a PossResend is dated by it](fix-trading-days.md).

QuickFIX 1.15.1 trusts a data field's length, and reads beyond the message if it is too large. The dictionary would
have exposed that before authentication. A scan of the lengths now precedes every parse. A wrong length in an intact
message gets a Reject: ignoring it, as QuickFIX does, blocks the session. QuickFIX checks a group's count and required
fields, but not the values in its entries; every group that the adapter accepts is informational.

The list of unsupported fields had missed SecurityType, Currency, SettlType, PriceType, QtyType and others. It is now
a list of what is allowed, so a field that nobody thought of is rejected.

## QuickFIX's acceptance cases

A throwaway script ran the 59 cases of `test/definitions/server/fix44` with our CompIDs and passwords, and a new login
for each connection. The cases expect an application that echoes requests, so an ExecutionReport or
BusinessMessageReject with the same sequence number and ClOrdID stood for the echo. All fields of session messages
were compared, except times and checksums.

| Build | Passed |
|---|---|
| cb9feb4 | 49 (an earlier study, with its own script, counted 48) |
| Now | 58 |

The nine that were fixed are 14a, 14b, 14c, 14e, 14f, 14i, 2q, RejectResentMessage and ReverseRoute;
`test_messages_are_validated_against_the_dictionary` covers their kinds. Case 19a does not apply. It expects the
echo application's silence after a PossResend, whereas the adapter answers every request: with Order Status for a
stored order, and here by rejecting the case's market order again.

## A refused message

QuickFIX obeys ResetSeqNumFlag before it checks SendingTime, so a Logon that it then refused had already erased
undelivered reports, also in the middle of a session. A Logon is now checked in full before it reaches a gateway or
QuickFIX. Failed logons are throttled by address and username. A limit by username alone would let anyone lock a
login out.

## Trading days

ClOrdIDs were freed by a reset on a later UTC day, which is neither necessary nor sufficient. An adapter that was down
could not see a roll at all, because every OUCH session starts with System Event `S`.

| Option | Result |
|---|---|
| Infer a roll from a lower next UserRefNum | Misses a day with only rejects, and a day on which another client used the account. Kept only for a migrated login's first logon |
| The gateway reports the day's number | Exact. Chosen: the option TradingDay |

The adapter's UserRefNums keep rising, so its own orders of two days cannot be confused. Another client of the
account may restart at 1, though. I first matched such orders by their terms, which cannot work for executions, and
then added the option CurrentDay. A request that is resent from before a roll is rejected as stale.

## Size reductions

FIX's OrderQty includes executions, but an OUCH Cancel names the open quantity, so an execution in flight leaves the
order too large. Reporting Replaced at the first Canceled would let it fill beyond its OrderQty. The replace stays
pending instead, and each report repeats the Cancel with the corrected quantity until the sum fits.

## Mass cancel

OUCH's Mass Cancel is one message, but its answer shows receipt only, and it does not survive a restart of the
adapter. So the adapter stores the request in one row, and marks and cancels the orders in slices. They are then
pending cancels like any other. With that alone, 200,000 orders took 11 s until the last report, and their cancels
left at the database's pace. The adapter now sends the OUCH message first as well, so the book clears at once;
the last report then took 8 s, in one run on a busy machine.

## Stalls

Resends, recoveries, mass cancels and the deletion of old rows now run in slices of 512. For a resend, QuickFIX gets
the client's request once for each slice, and new output waits for the last. The execution cursor advances with each
report, because a recovery now spans several commits. Messages far beyond a gap are dropped instead of queued.

Another session's longest round trip, with 200,000 open orders; one run each, at a load average of about 30 on 32 CPUs:

| During | cb9feb4, ms | Now, ms |
|---|---|---|
| A resend of everything | 1,367 | 35 |
| A logon | 2,929 | 178 |

The client library still resolves a restatement in one call, which is probably what remains; it was not profiled.
