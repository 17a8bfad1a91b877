# When a control is confirmed

## Problem

`account restrict`, `set-limits` and disabling a login returned once the sequencer had committed them.
Only gateways enforce them, and a gateway can lag. With its gateway paused, an account executed about
1,000 orders that were sent after the command had succeeded. `account show` also said "killed" while an
engine was down, and that engine executed one of the account's orders 7 s later.

## Options

| Option | Result |
|---|---|
| Wait for the owning gateway | A paused gateway blocks the command, and an earlier model found that orders in flight are accepted after its confirmation |
| Raise the epoch, as a kill does | An engine drops fill responses while an account has no owner |
| Forward the control to every engine, which rejects orders approved before it | Chosen. No gateway has to answer |

The price is that the account's orders in flight are rejected, and that nothing is confirmed while an
engine is down. The sequencer therefore reports which engines it awaits, and the command names them.

## Details that were not obvious

- A disabled login has up to 256 accounts. The first design sent one command for each, all with the
  credential's sequence. Engines confirm by sequence, so the first confirmation would have confirmed all.
  Each account now gets a `kLoginDisabled` event with its own sequence. The events follow the credential's:
  in the other order, a gateway could have a current stamp and still serve the login.
- An import of accounts with limits would send one command for each row to each engine. No order can exist for
  an account that the same request creates, so those are not forwarded.
- "Killed" is now a second event, `kKillConfirmed`, published before the reply.
- After a confirmed kill no order rests and every trade is in the stream. The sequencer can then decide a
  withdrawal alone, which lets the desk take back a wrong deposit without reinstating the account.

## What is not in the ledger

The plan was to keep the newest control's sequence and the net position in `AccountLedger`. Both would be
derived from events that the first release also wrote. The two account services and the sequencer convert
their checkpoints at different sequences, so their ledgers would have differed, and gateways treat a
difference as corruption. Instead, a pending withdrawal notes the controls that overtake it, and only the
sequencer sums the position. `kFilledReset` carries that sum, and its old events carry 0.

The position counts from the upgrade. Trades that are queued between an engine and the sequencer at that
moment are in this sum, so net mode has to treat the day of the upgrade with care.

## Usage of a logged-out account

`account top` showed 3% for an account whose resting orders used 90%, because only an active gateway knew
`reserved`. Putting reservations on the stream would triple its rate. Acquiring the account would cancel or
disturb its session. The admin node now reads each engine's `net_reserved` and subtracts the ledger's
`consumed`, as a gateway does at a takeover. It skips accounts that never had an owner.
