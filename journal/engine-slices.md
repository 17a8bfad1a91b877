# Long commands in slices, and the single request

## Problem

One command walked a whole book. A market close stopped an engine for 1 s, and a login with 173,000
orders for 46 ms, with no heartbeat or replication meanwhile. 5,000 mass cancels that matched none of
100,000 orders stopped it for 3 s.

## Steps

An earlier study ruled out two designs. Interleaving later commands lets a killed account trade
between slices, differently on each replica. Waiting for flow control deadlocks, because
confirmations are later commands. So a command finishes before the next starts, and only the
replica's other work runs between its slices.

Each long operation is a closure that handles one order a call, and `StepQueue` counts the calls. A step
never sees the budget, which makes results independent of the slice size. Coroutines would read
better, but a sweep would then need a second, plain version for the order path.

- A sweep changes its last response afterwards, to release a surplus and mark the completion. That
  response may be sent between slices, so a sweep pauses only when another match is certain.
- The rest of a paused command was first copied into its closure. The allocation test failed, because
  ordinary commands reach 128 requests. It now goes into one reused buffer.
- Two mutants were dropped. Running the next message before the previous one's steps loops forever on a freed
  slot. Ignoring a silent gateway survived 700 seeds. Unit tests cover both rules.

`engine_benchmark` `measure_pauses` has 400,000 accounts and 2.3 million orders. Each slice counts with the
shorter of its times on two engines, on a busy machine. There was one run of each.

| Longest slice, us | 128 orders a slice | 32, with the next order prefetched | Total of the second, ms |
|---|---|---|---|
| Fence, 172,575 orders | 72 | 22 | 46 |
| Mass cancel of those | 173 | 48 | 55 |
| Close | 213 | 267 | 1,002 |
| Open | 3 | 4 | 3 |
| Silent gateway, nothing to cancel | 17 | 7 | 3 |

The close's mean slice fell from 59 to 13 us. A run at load average 100 with the first setting had one slice of 1.5 ms,
whose cause I did not isolate. The longest command of 20 requests while the tables grew took 81 to 300 us.

## Mass cancels that match nothing

| Option | Why not |
|---|---|
| A list or count for each account and instrument | A hash lookup and a cache miss for every order |
| Remember each filter that found nothing | 600 instruments and 5 side filters still cost 3,000 walks |
| Move orders to such lists on the first mass cancel | Replicas that restarted would cancel in another order |

Chosen: the first filtered mass cancel of an account records the oldest order reference for each side
and instrument, and later ones add only newer orders. A mass cancel starts at its oldest possible
match. With 172,575 orders, the first that matches nothing takes 95 ms in slices, and the next 1.1 us. The
5,000 mass cancels above now delayed another account by at most 12 and 32 ms in two runs.

## The single request

At peak, a command holds one to three requests. Instructions a request in `Engine::on_messages`, counted by callgrind on
`match_requests/standard`. "Before" is release 0.1.0's engine with the 40-byte messages.

| Requests a command | Before | After |
|---|---|---|
| 1 | 822 | 665 |
| 20 | 656 | 786 |

A single request no longer runs the prefetch pass, which took 309 instructions and had no other request
to overlap with. In a backlog, the replica announces up to 16 commands, and one pass covers them. The new
checks, the counters and the channel's counted queue add about 130 instructions, as the second row shows. Of the 665, 45 restart
an output block that the benchmark empties after each command. I did not measure times with cold caches.
