# Where the time goes

```sh
benchmarks/time_budget.py                                  # `pinned` on rings, 3M orders/s
benchmarks/time_budget.py -- --profile fleet --rate 3e6    # 24 gateways and 8 engines on sockets
```

## Method

An Accepted report has the leader's receive time and the responder's accept time, so the bench knows four phases of each order without
help from the nodes. It keeps one order in 64. The nodes' histograms divide the phases further, in whole microseconds. Each event loop
counts the time of its batches, of their sends and of deferred work, from the clock readings that it makes anyway. `/proc` gives each
thread's time on a CPU and in a run queue.

## Causes

A spinning loop logs each interval of over 10 µs between two clock readings. At its next idle round it asks the kernel whether its thread
was preempted, slept or had a page fault. An order over 20 µs gets the first cause that applies:

| Cause | Meaning |
|---|---|
| `tick` | It waited for a stall of up to 80 µs that most nodes had together |
| `ROLE_preemption`, `_sleep`, `_page_fault` | It waited for another stall of its gateway, leader or responder, with that event |
| `ROLE_idle_stall`, `_busy_stall` | The same, without an event: the host's if the loop was idle, and otherwise the host's or a long step |
| `burst_…` | It was scheduled in one of the workload's bursts, or within 500 µs after it |
| `…_backlog` | It followed a stall by less than twice the stall's duration |
| `late_send_…` | The load generator sent it over 20 µs late, so probably with a backlog of its own |
| `other_…` | None of these. The suffix says which side of the leader's receive took longer |
