# FIX adapter: exactly once across restarts

## Problem

The adapter has four pieces of state: FIX sequence numbers, messages for resending, the map from ClOrdID to
UserRefNum, and the execution cursor. If a crash leaves any two inconsistent, an order or a report is lost or
doubled. QuickFIX calls `fromApp` first and stores the inbound number afterwards, so its own store has that window.

## Options

Only the last was built; the others were rejected by reading QuickFIX 1.15.1.

| Option | Result |
|---|---|
| SocketAcceptor and FileStore, with an order journal beside them | Two stores need a repair for every crash point. The acceptor also cannot wait for a gateway to verify a password without blocking other sessions |
| No order state; ClOrdID travels in OUCH | The field has 14 characters, Executed lacks it, and closed orders are not restated |
| QuickFIX's `Session` on our TCP server, with one SQLite transaction a round and output after the commit | No repair logic: a crash before the commit equals a lost connection |

The OUCH session exists only while the FIX client is connected. So no password is stored, and every logon
exercises the same recovery code as a restart or failover.

An order that was stored but left no trace at an engine is rejected, not resent: the outage may have lasted hours.

## QuickFIX behavior that had to be handled

| Behavior | Consequence | Handling |
|---|---|---|
| ResetSeqNumFlag clears the store before `fromAdmin` can check a password | Anyone could erase undelivered reports | No `Session` exists before authentication |
| A Logout increments the inbound number even when out of sequence | The missing request is never requested again | The increment is canceled |
| The same in an initiator | My first version answered every refused Logon with a Logout, after which a client could skip a report | Only with ResetSeqNumFlag. An initiator that gets a Logout during a resend still has this fault |
| Every time range ends, and then the store is cleared | Undelivered reports vanish at midnight | A wrapping range; checked across midnight with libfaketime |
| Without a dictionary, a second Parties entry is a repeated tag | Common orders are rejected | See [fix-conformance.md](fix-conformance.md) |

## Measurements

`pytest -s tests/cluster/measure_fix.py`: the `small` profile with sleeping nodes, on a shared 32-CPU host with a
load average above 100, so these are rough. Round trips are seen from Python, and for FIX include the pipes to a
QuickFIX initiator. Three runs of each mode, alternating.

| Path | p50, us | p99, us | Burst of 20,000, orders/s |
|---|---|---|---|
| OUCH, for comparison (six runs) | 302 to 362 | 472 to 650 | |
| FIX | 1710, 1663, 1225 | 3124, 3038, 2562 | 25,498, 25,126, 29,921 |
| FIX, `--no-fsync` | 878, 791, 755 | 6491, 5670, 5357 | 25,748, 32,002, 25,365 |

Syncing about doubles the median and costs no measurable throughput, because a round commits all its orders together.
It is the default. Without it p99 is worse, probably because SQLite's checkpoints then have more to sync; not profiled.
From killing the gateway to the next New report took 176 to 267 ms, with 21,000 open orders to reconcile.

A later series had the machine to itself. With syncing, p50 was 1881, 1672 and 1819 us and p99 3683, 3057 and 3995.
With `--no-fsync`, p50 was 1012, 1058 and 1005 and p99 5331, 6604 and 7597. Bursts ran at 22,000 to 26,000 orders/s in both.

## Losing the state

With an empty or old state directory the adapter asked the client to resend everything after its stored sequence
number, and entered each resent order again. ExecIDs also started from 1, and clients discard a report by its
ExecID. The earlier test missed both, because its client reset its sequence numbers and resent nothing.

| Option | Result |
|---|---|
| Replicate the database | A second process and a failover protocol, for an adapter that a firm may run itself. Not built |
| Refuse a Logon that is ahead of an empty store | Misses an old copy, and PossResend after a reset. Not built |
| Compare the stored next order id with the engines' | Detects both, from replicated state. Chosen |

The cost is that an order which really never arrived is refused on that day too, if it is marked as a resend.

## Checks of the tests

- Detected mutants: restart from a zero cursor; restart without a cursor; send an order before its commit; count an
  out-of-sequence Logout. Removing the write guard in `Session::write` alone is not detected, because requests are
  processed after the client library's own flush in a round.
- The load tests first failed through their own fault: they stopped reading at the last answer, before that order's
  trades. They now end with one resting order at each engine, and require both sides of every match.
