# Cost of a request in the load threads

## Problem

On `fleet` at 3 million requests a second, eight load threads delivered about 2 million. `perf` showed about
3.3 us of user time a request, nearly all of it dependent cache and TLB misses: a pointer chase on this virtual
machine costs 5 ns in 256 KB and 190 ns in 16 MB. The generator's delay counts in the round trip. The goal was
0.5 us a request, with no check weakened and the same workload.

## Steps

Each row is one run of 3 s at that rate with `--batch-delay-us 300`, sampled with `perf`. Other jobs shared the
machine and the servers changed between rows, so small differences mean nothing. Changes within a row were not
timed alone; the next table attributes them by function. User time is that of Kestrel's own functions. It
includes about 0.1 us of idle polling, and excludes libc.

| Step | Checker | Client | Workload, timing | Total | Send delay p50 / p99 |
|---|---|---|---|---|---|
| Start | | | | 3.3 us | saturated at 2.0M/s |
| Heap on huge pages; probing table for the client's orders | | | | not profiled | 73 ms / 472 ms |
| 1. Check backlog; prefetching in checker, client and workload | 744 ns | 318 ns | 443 ns | 1.5 us | 339 us / 177 ms |
| 2. A CPU for the log feeder, so 7 load threads; more prefetching | 721 ns | 310 ns | 367 ns | 1.4 us | 659 us / 10 ms |
| 3. Log queue without a lock; acks recorded per read; more prefetching | 549 ns | 233 ns | 314 ns | 1.1 us | 278 us / 3.3 ms |

Step 1 understates the checker, which applied most log records after the run. Its first run was worse than its
predecessor's (p99 1.5 s): `kcompactd` took a quarter of two load CPUs.

| Change | Function | Before | After |
|---|---|---|---|
| Draw the alias table's input 16 draws early | `draw_account_slot` | 49 ns | under 14 ns |
| Prefetch the slot of an Executed report | `ExecutionMatcher` | over 192 ns | 126 ns |
| Prefetched probing table of accounts | `get_account` | 56 ns | under 23 ns |
| Record acks after the read | `on_accepted`, `record_ack` | 104 ns | 42 to 65 ns |
| Prefetch the next order id's slot | `ClientOrderTable::insert_order` | 64 ns | 27 ns |

## Design

**The backlog keeps the order of observation.** The tap only copies a message. A log batch enters the same queue
as a marker at the moment it is seen, so each order has the same "committed before it was sent" sequence as with
immediate checks. Checking messages and logs from separate queues would have weakened that bound or made it wrong.
Each loop iteration checks a sixteenth of the backlog. Checking only when no request is due was rejected without
a trial: at these rates one is nearly always due. A full backlog is checked on the send path; nothing is dropped.

**The workload draws early.** Accounts and cancel targets come from short queues, and each level of their lookup
is prefetched a few draws apart. A target is drawn below the maximum order count and redrawn if it is beyond the
current one, so it stays uniform. A seed gives different requests than before, from the same distribution.

**The log feeder needs a CPU.** On the background CPUs it got 0.7 s in a run that needed 1.8 s. The checker must
keep each order until its log record arrives and each execution until its trade report does, so the feeder's lag
became the checker's working set.

## Wrong guesses and what remains

- The goal is missed by a factor of two. System calls now cost about as much as all user code.
- We expected the sockets' traffic to leave small tables cached. A 40 KB alias table missed often enough to cost
  46 ns a request.
- We expected a prefetch to be free. In a large table the instruction itself stalls, probably on the page walk:
  36 to 65 ns a request for unpaired executions.
- With its own CPU the feeder follows the engine logs, but it still read trade reports for 0.5 s after the load
  had ended. We did not find out whether the sequencer or the reads were late. The table of unpaired executions
  then grows by doubling, which pauses its thread.
- Not tried: a tap of decoded messages (decoding is under 50 ns a request), and erasing closed orders at once,
  which would hide a late duplicate or a refused order in a log.
