# The load generator

## Problem

About ten cores must schedule, send, time and check up to 6 million orders a second, while the same
command kills and restarts nodes. A generator that waits for replies, or that starts its clock late,
hides the queueing that the benchmark exists to show.

All figures here come from a 32-core machine on which other jobs kept the load average between 40 and
250. They explain decisions; they are not the product's speed.

## Choices

| Question | Choice | Alternative, not built |
|---|---|---|
| Where is an order's scheduled time kept? | In its ClOrdID, which every reply echoes, with an index into a ring of send times | A table of orders costs one more cache miss on each request and reply |
| How do books stay at a constant depth? | Each thread tracks a bounded set of day orders, and cancels a random one when the set is full | A fixed cancel share drifts with the fill and reject rates |
| How do 40,000 sessions fit 20,000 descriptors? | Load threads run in forked processes, each with a checker of its own accounts | Asking the user to run several `--shard` commands gives no merged quantiles |
| How is a long trace replayed? | It is validated and converted to binary temporary files first | Parsing during the run finds a bad row too late, and puts the CSV parser on the schedule |
| How do snapshots become stale? | The account services' input is delayed | Delaying their replies would add 400 ms of the test's own to each login |
| Which faults may run together? | Each fault names the roles that it disables, and a round's sets are disjoint | A list of allowed pairs grows with the square of the faults |

## What the first runs showed

**Idle-class jobs took the load threads' CPUs.** At 300,000 orders/s, round-trip p99 was 4.6 s while
accept p99 was 2 ms. The first guess was a stall in the checker. `top` showed most pinned, polling load
threads at 10 to 20% of a CPU. The kernel had autogroups enabled: it divides time among sessions first,
so `chrt --idle` yields only within its own session, and all load threads share one session's weight.
`send_delay_us` was added so that a report shows a late generator directly.
The same rule made five fault tests time out when six clusters shared two cores: 84 nodes had a session
each, all six generators had one, and their runnable threads got 0.1% of a CPU. A load process now starts
a session of its own.

**A restart of the whole fleet took 34 s in one run and never completed in the next.** Every fault had
passed on the small profile. There were two causes:

1. Each client tried every gateway in each retry round, so 167 of 168 sessions logged in at the first
   gateway that was ready. A round now tries the client's own gateway and one other.
2. That gateway then held requests of thousands of accounts, and scanned all of them for expiry every
   2 ms. The scan outlasted the interval, so it ran after every batch: the loop completed 2,742 batches
   in 80 s, its stream socket overflowed, and the gap that caused the holds never closed. The scan now
   visits at most 512 accounts in an interval.

With both changes the same run recovered in 4.7 s, with at most 3,809 accounts on a gateway. Their gains
were not measured separately, but a single gateway with all 40,000 accounts now leaves a forced gap.

## Cost

One saturated thread with all 40,000 accounts and 160 sessions reached 231,000 and 258,000 orders/s in
two runs. Huge pages for the heap gave 241,000 and 255,000, so they were not adopted. The wrong guess was
that system calls would be the whole budget: at that batch size they took a third. Most of the rest is in
the functions that first touch an account's state, in the client library's order tables and the checker,
which points to cache misses. Drawing requests took about 6%. Ten threads kept to a schedule of 3 million
orders/s with a median send delay of 110 µs. A schedule of 6 million was not kept: it fell seconds behind.

Not yet tried: prefetching the client's account state for a batch of requests, and one order table for
each session instead of one for each account.

## Ring clients, and the checker on its own threads

At a round trip of 7 µs, a load thread that also checks its history is the largest source of delay. The checker now runs
on the background CPUs behind a bounded backlog, in the same order, so its result is unchanged. Five load threads keep a
schedule of 3M orders/s with a median send delay of 0.6 µs. At 4.5M the checker falls behind, and the engines trim their
logs before it has read them.

p99 varies too much between runs to guide small changes. Each spinning node therefore records its stalls, and
`excess_share` counts only the slow orders that no stall of the host explains.

The refusal check used to credit cancels that a client sent after the refused order, and counted executions at their
reserve price. It now judges in request order, at the trade price.
