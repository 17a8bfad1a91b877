# Positions and position limits

## Problem

No node knew an account's position. The client and the desk need it exactly as of a sequence, and a gateway needs it for a limit in shares,
also after a move, and for a limit that is set in the middle of a day. An account without such a limit should pay nothing.

## Options

Only the last was built.

| Where | For | Against |
|---|---|---|
| Engines, sent with the fence reply | A takeover takes no longer | A hash update for each execution of every account, and up to 24 million entries in checkpoints. A new generation has no engine state, so it would need a second source |
| Engines, only for limited accounts | Free for the others | A limit that is set during the day lacks the earlier trades |
| The account service | Off the order path | Ledgers of variable size in snapshots, transfers, checkpoints and the genesis |
| **The trade journal's account index, read on demand** | No new state, so backups, restores and generations have it. Exact at any sequence | Linear in the account's trades of the day, and needs their retention |

`DayPositions` reads the day through the ledger's last event, and then applies the live ones. That answers queries. A limit cannot use it
as it is, because crediting from the stream refuses pipelined orders wrongly, as for [net limits](net-limits.md). So the same pass also sums
the reports up to each engine's fence, whose reply says how many to wait for, and `PositionCheck` adds the responses after it.

## Measured

On four shared CPUs, the `small` profile:

| Trade reports of the account that day | 200,000 | 2,000,000 |
|---|---|---|
| `account positions` | 0.18 s | 1.8 s |
| A session's first position query; the next | 0.16 s; 0.14 ms | 1.9 s; 0.15 ms |
| The first order under a new limit | 0.12 s | 1.6 s |

The last row is also what a takeover adds for such an account, and its other orders wait behind that one. It did matter, so a login
now starts from a [snapshot](position-snapshots.md).

The first version kept limits and positions in `std::map`s, and read the fence replies for every order. A request then took 990 to
1,490 ns, against 520 to 760 ns without limits, on a busy host. Now the maps are flat, and the replies are read once. With position limits
on every account, `replay_gateway_with/position_limits` runs 24% more instructions than `replay_gateway` (2,722 against 2,201 million).

## Request order

At first, a cancel that overtook a held order could make room for it under a position limit, which it cannot under a balance.

| Option | Result |
|---|---|
| Keep later releases by instrument and side, as `ReleaseBound` keeps amounts | Not built. No cancel waits, but each held request needs a map |
| **The reduction conflicts with held requests of its instrument and side, if that side has a limit** | One lookup, only while a request is held. The cancel waits for its turn, as for a crossing order, with the same 50 ms timeout in an outage |
