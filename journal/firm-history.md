# Firm history

## Problem

Every query selected a firm's current accounts. So a moved account showed its old firm's orders and trades to the new one, and the old firm lost
them ([the bug](bugs/drop_copy_follows_account_to_next_firm.md)). An event must belong to the firm that its account had when it was made. The stream
orders a move against trade reports, but nothing ordered it against an engine's log, from which the order record derives.

## Options

None was measured: they differ in exactness.

| Option | Why not |
|---|---|
| The move's wall time | A skewed clock gives trades to the wrong firm |
| The move's sequence alone | It orders no order event. And a trade that an engine made before the move can be sequenced after it |
| The sequences in the gateways' stamps | They need no command, but an auction or a cancel on disconnect has no stamp, and a lagging gateway gives an order after the confirmation to the old firm |
| The account's epoch | The move would have to end the account's session, and an engine learns of a new epoch only at the next login, while resting orders still execute |
| A firm in each engine's account and in each trade | New replicated state, a wider trade report, and a copy for each added engine |
| A control, and each engine's last match number | Chosen |

## Design

The sequencer publishes `kAccountMoved` as reference data, and forwards it to every engine as a control. An engine already keeps the sequence of each
account's newest control, so a replay knows which moves precede an event, with no new engine state and nothing on the order path.
Each engine answers with its last match number, in the channel of its trades, and the sequencer publishes that as `kMoveApplied`. It divides the trade
export at the same point as the order export, and gives a break to the firm that made the trade. `FirmHistory` has both kinds of event. A genesis and an
archive's manifest copy it; an archive is attributed by its own copy, because a restore can void moves or select another branch.

An account that has never been logged in has no events, so its move is not recorded and waits for no engine. That covers the usual assignment of new accounts.

A first version failed at an added engine: it starts with an open genesis, so its first open was no transition and left no sequence.

## What is unknown

Release 0.4.0 records no move, and finding one takes the account's whole journal, which may be trimmed. Events from before the activation therefore belong
to the firm that had the account at the activation. That firm could already read them, so the upgrade discloses nothing, and their labels are still
filtered by login. Hiding them from all firms would cut every drop copy at the upgrade.
