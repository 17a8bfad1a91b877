# Firms

## Problem

There were no firms. Killing 100 accounts took a loop of 6 s, which was not atomic, and nothing bounded the sum of their balances.

## The limit

A firm's accounts trade on different gateways, which would each spend the same remainder of a shared total. So balances are allocations,
and only the sequencer checks their sum. No order reads the firm's limit.

A balance can be set below its use, and the difference must not be granted again. But the sequencer does not know open orders.

| Option | Result |
|---|---|
| Free the old balance at the commit | Grants credit twice; `RETAIN_NOTHING` in `models/credit.pml` |
| Count only `filled` | Likewise, for open orders; `MEASURE_FILLS_ONLY` |
| Keep the old balance until the next day | Safe, but lowering an unused balance would free nothing |
| Ask the owner, as a withdrawal does | Depends on a gateway that may be paused, which is when the desk lowers a limit |
| **Keep the old balance until each engine has reported its counters with its confirmation** | Safe and needs no gateway |

After an engine has applied the change, it accepts only orders that fit the new balance together with all earlier ones. So the use stays within
the higher of that balance and the sum of the reports, although the engines report at different times. The sum can count a trade twice, as open
at one engine and filled in the stream, so the old bound caps it. It can also count an order twice, so a sum above the balance is [measured again](bugs/set_balance_retains_moved_order_twice.md).

The result is a snapshot. Later cancels free nothing until the command is repeated, a withdrawal commits or the day starts. Following them
would need a report for every release. It is a reference event, so queries, checkpoints and a new generation get it without further code.

A next day's balance counts from when it is set, so that a market open never has to refuse one.

## Switching to gross mode

Net use never exceeds gross use, so only this direction can raise an account's credit. The first version measured it afterwards, and a model
tester got 6M of use under a limit of 2M.

| Option | Result |
|---|---|
| Check the stream's `filled` and a bound of the open orders | Unsafe: nothing bounds the turnover that precedes the engines' confirmation |
| Block the account, measure, then commit or undo | Not built. It is a kill and a reinstatement with more states |
| **Use `filled` after a confirmed kill or close, and otherwise `kMaxFilled`** | A firm with a limit refuses the switch of an account that can trade |

That bound is retained until the engines report, so a limit or a firm that is set meanwhile counts it too.

## Moving credit

It is a withdrawal whose commit also publishes the deposit. The model rejects three shortcuts: not reserving it, committing a decision that
predates a lowering, and fitting only one side in net mode. The recipient and the limit are checked again at the commit, because a next-day
balance may have been set meanwhile. A journal's tail applies both events or neither.

## Kill

| Option | Against |
|---|---|
| A kill event for each account | 20,000 events for 10,000 accounts, an epoch and a probe each; a reinstatement would also undo their own kills |
| One event, with each account's firm stored at the engines | An engine that is added later has missed the assignments |
| **One event, preceded at each engine by the members' ids, 58 to a message** | The engine applies it over several messages. No order is approved under the event, and none that predates it is accepted after the confirmation |

A gateway looks up the firm only while some firm is blocked or some instrument has a limit.

## Measured

Whole commands on four shared CPUs, in milliseconds; the median and maximum of five. `day show`, a query, takes 20.

| Accounts | 10,000 | 100,000 |
|---|---|---|
| `firm kill`, with 10,000 open orders of one account | 41, 54 | 63, 81 |
| `firm suspend` | 47, 75 | 50, 62 |
| `firm reinstate` | 47, 49 | 38, 44 |
| `firm move-credit`, in a firm of two | 39, 41 | 32, 46 |
| `account set-balance`, likewise | 45, 77 | 44, 97 |
| `account set-mode` | 37, 52 | 43, 57 |
| `account set-firm` | 42, 55 | 57, 61 |
| `firm list`, with one account logged in | 36, 37 | 88, 92 |

With 10,000 accounts logged in and trading 10,000 orders/s, five kills of their firm took 71 to 91 ms, and the bench found no violation.
