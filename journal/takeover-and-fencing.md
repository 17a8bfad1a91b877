# Takeover and fencing

## Problem

A gateway approves orders against a balance in its own memory. If it pauses and its client logs in
elsewhere, two processes each believe that they may spend that balance. The paused one can also have
approved orders in a socket buffer, so no check that it makes on waking is early enough.

## Options

The first four were rejected by argument and not built.

| Option | Result |
|---|---|
| A lease | A pause can fall between the lease check and the send. Safety would rest on clocks, and every move would wait for an expiry. |
| A handover from the old gateway | Needs the cooperation of the process that has failed. |
| A fencing token that an engine learns from the first order | The usual form, and correct for one resource. Here one balance spans all engines: the old owner could spend it at engine 1 while the new one spends it at engine 2. |
| A share of the balance per engine | Makes that form safe, but refuses orders that fit the whole balance. |
| Fence every engine before the first approval | Chosen. |

The sequencer grants an epoch. The gateway sends it to every engine, and each replies with what is
reserved there and refuses older epochs from then on. In parallel, the gateway loads the ledger
through the grant. The code is `src/gateway/ownership.cpp`.

The price is availability: while one engine group is down, no login completes. Cancels go to each
engine as soon as it has replied, so that a client can still reduce its risk.

In `gateway_benchmark`, with 8 engines, logging in 1,667 accounts took 10 ms of gateway time, and
20,000 sessions of one account took 197 ms (one run on a busy machine, at cdb60bb).

## What the first design got wrong

- **Dropping the account on a later grant.** Its orders in flight then never got their `stale_epoch`
  rejects. A moved account approves nothing, but stays reachable by epoch until each of its requests
  is answered. The same mechanism serves a move between two sessions of one gateway.
- **Dropping the account on a stale-epoch reject.** A kill looks the same as a move when it reaches
  an engine before the stream reaches the gateway, and a kill must not end the session. The gateway
  sends a conditional acquire instead. It fails in both cases, and its status names the cause.
- **Waiting for the reinstatement event.** A killed account has no owner, so that event is in no
  gateway's partition. The gateway repeats the conditional acquire: within 5 ms if a request waits,
  otherwise every second. An order is refused as killed only after an acquire that was sent later
  than its arrival has failed, or after `hold_timeout`.
- **Ignoring all responses of an earlier epoch.** That is right for releases, which the new fence
  reply includes. But after a recovery within one session, the client still needs those reports.
- **One recovery for every fault.** After an unfillable gap or a ledger mismatch, the engine channels
  are intact, so the takeover is repeated and the client notices nothing. After an engine channel's
  reset, reports are lost and a session's numbering cannot express that: the session is closed, and
  the client's next login restates its orders.
- **Repeating an acquire that is in doubt.** If the first one was granted and the client has moved
  since, the repeat takes the account from its rightful owner. That session is closed as well.
- **Skipping cancel on disconnect for a moved account.** A grant is not a fence: if the new owner died
  between the two, nobody inherited the orders and nobody cancelled them. Cancelling at once under the
  old epoch would race with the fence of every ordinary move, and an engine has no timer. So the old
  gateway sends that cancel `login_timeout` later. A fenced engine rejects it by epoch, and if the old
  gateway dies meanwhile, its channel's timeout cancels the orders. The engine is unchanged.

## Evidence that the tests can fail

Each of these changes was made to the gateway, one at a time, and `gateway_test` was run.

| Change | Failing tests |
|---|---|
| Activate before every fence reply is in | 6 |
| Ignore the fence reply's reserved amount | 15 |
| Apply a release of an earlier epoch | 1 |
| Make every acquire unconditional | 2 |
| Release a withdrawal on the sequencer's reply | 1 |
| Approve during a gap | 2 |
| Refuse instead of holding for a release | 11 |
| Let a hold wait for later cancels too | 1 |
