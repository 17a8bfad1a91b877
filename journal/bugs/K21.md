# K21: one large account's login stalls other accounts at its engines

Status: mostly fixed by [paged books](../paged-books.md). The target of 10 ms for every bystander's order is not shown met. It is a delay; no
answer is wrong and nothing is lost.

Found by: the project's records; a model tester reproduced it.

Symptom: While an engine restated 500,000 orders for a login, other accounts' orders waited over 200 ms.

Cause: A fence takes effect at one log position, so the engine applied no later entry until it had restated the whole book. The
gateway then read the whole burst before any other answer. A kill, a mass cancel and the close did the same.

Fix: Such work runs in pages that follow the gateway's confirmations. Under rule version 4, so do a canceling halt, a band and a filtered mass cancel, and a kill is confirmed while a halt waits for them or for an auction. The commands that [still take one step](../paged-books.md#what-still-takes-one-step)
remain, and a gateway still scans a book in one step for a Mass Cancel that waits behind held orders, and for a position limit's first count.

`huge-books` at 3M orders/s has a mass cancel, a move and a kill of 1M orders each. These are all of its runs:

| Code | Profile | Steal | Bystanders' longest round trip, ms | Worst second's p99, ms |
|---|---|---|---|---|
| One step | `pinned` | 0.0% | 425 | 338 |
| Pages | `pinned` | 0.3% | 88 | 47 |
| Pages, with a probe for long polls | `fleet` | 0.0% | 90 | 11, and 7 to 10 in the other seconds |
| | `pinned` | 3.0% | 2,402, with 3.3M refusals from before the first of the three | 1,625 |
| Pages, at 92b739a | `pinned` | 0.0% | 20 | 7 |
| Pages, in the quick build; [smaller windows](../paged-books.md#smaller-windows) did not lower the maximum | `pinned` | 0.0%, 0.4%, 0.4% | 24, 29, 50 | 9, 7, 10 |
| Pages, at 87cf6ed9 | `pinned` | 0.1% | 30 | 9 |

In `fleet`, no poll computed for over 7 ms, and the longer ones were of two replicas that had lost their shared CPU. In the run with 3% steal, engines
spent up to 860 ms in the growth of a vector on the order path, probably the feed's buffer, which no longer doubles.

`market halt --cancel-orders` of 920,000 orders, in three alternating runs on 16 CPUs of a busy host:

| Code | A bystander's longest round trip, ms | The command, s |
|---|---|---|
| One step | 1,043, 664, 402 | About 0.8 |
| Pages | 41, 36, 50 | 3.5, 3.3, 3.5 |

A page waits for a commit and for its gateway, so 10 million orders at one engine outlasted the command's 30 s. The pages of the risk desk's cancels and of the close therefore
double each second from the fourth on, up to 16 times. `instrument halt --cancel-orders` of 10 million orders of four accounts, with the whole cluster on 3 CPUs of a busy host, in three runs each:

| Pages | All canceled after, s | Exit code | A bystander's longest round trip, ms | Its mean, ms |
|---|---|---|---|---|
| Of one size | 84, 75, 74 | 2 | 156, 110, 173 | 3 to 5 |
| Growing | 20, 19, 23 | 0 | 220, 333, 249 | 13 to 17 |

A halt that ends within 4 s is unchanged. An account's cancel still takes at least one page, so a close of many accounts that each have just over 1,024 orders at an engine is no faster.

Test: tests/unit/engine/book_jobs_test.cpp and pending_work_test.cpp, and half of the simulator's seeds. The `KnownBug` test in auction_test.cpp shows a day's end during an auction, which is open.

Cost: Two branches for each request. With the second, `match_requests/standard` took 154, 140 and 128 ns a request, against 148, 137 and 146. While a job exists, each order of that engine first visits the makers that it can meet.
