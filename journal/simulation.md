# Simulation and mutants

## Problem

The Spin models check the protocol at small bounds, and the unit tests check one role at a time.
Neither shows that the code of all roles together keeps the promises when faults overlap.

## Decisions

**Ground truth from a second engine.** Trusting the engines' responses would have been shorter, but a
wrong release would then be wrong in the oracle too. The model reads only committed input and matches
orders itself, in about 250 lines. The cost: a change to matching rules must be made twice.

**Observe commits in the replica's step.** Tailing the journal files shows a commit up to a heartbeat
late, so an ack could not be judged when it arrives. Two read accessors on the production nodes make
every check immediate, and a failure's cause is at the end of the trace.

**P5 from the network's side.** Asking the gateway whether it has a gap would test nothing. The monitor
rebuilds the gap from the packets delivered to that process.

**Each seed enables a subset of the faults**, with its own rate and durations. This is swarm testing:
with everything enabled, the cluster is mostly down and subtle races do not occur.

**Threads, not a process per seed.** An assertion ends the whole sweep, but prints its seed. A seed
costs about 45 ms of CPU for about 1.8 simulated seconds. The profile is flat (the scheduler leads with
11%), so nothing was tuned.

**Mutants as substitutions.** Preprocessor switches would have put wrong code into production files,
and patches break on any nearby edit. A token sequence that must occur once breaks only when the mutated
expression itself changes.

## What it found

The sweeps ran on several commits, past seed 80,000. No seed showed a wrong approval
or a wrong balance. Seeds refer to the commit before each fix. Each fix has a unit test.

| Seed | Component | Fault |
|---|---|---|
| 1, 11 | Both clients | A replace got two outcomes: resolved as not live with its original, then rejected. |
| 97 | Both clients | An account that was not fenced got cancels of orders whose restatement had been discarded. |
| 175, 214 | `CommandReader` | If a channel's first segment was lost, the reader took a later offset as the start and missed the first sequencer command. The history checker uses it too. |
| 1201 | Sequencer | A rebuilt replica reported itself healthy before it had copied the trade journal, so replacing disks one at a time could lose the journal. |
| 1201 | Stream | Refusals by a backfilling replica counted as final, so a client was told that executions were gone while a peer had them. This and the previous fault were both found by reading this seed's trace, and were fixed together. |
| 9206 | Both clients | After a resume a balance query could be answered twice, and the second answer was given to a later query. |
| 1145 | Both clients | A login at a gateway that had the new credential but not yet its account waited forever for an end marker. |
| 65889 | Sequencer | A delayed kill reached an engine after the reinstatement and the next login, and canceled that login's orders. Reinstatement now waits until every engine has the kill. |
| 1403 | History checker | False P4 alarm after a partial cancel in doubt (found at the same time by other tests). |
| 3506, 7278 | History checker | A displaced session's stale cancel made a correct refusal look wrong. |
| 42604, 67078 | History checker | The same, when a displaced session had used the id of a later replace. |
| 10552 | History checker | A late ack was applied to another session's request with the same id. |
| 58998 | History checker | False P5 alarm when the resend of a replace that an engine had ignored was refused for a gap. |
| 7317, 16298 | History checker | False P1 alarm when the stream showed a sell replace's execution before its ack. |
| 6296, 27584 | Sequencer | With a retention below one segment, trimming removed the trade journal's last synced segment while the next had no durable header. After power loss all three journals reopened empty and backfilled forever. Trimming now keeps the newest synced event. |
| 14789 | History checker | As 58998, but a later enter had been lost with the connection, so the checker discarded the resend without recording it. |
| 28402 | Gap monitor | False P5 alarm. A gateway accepts a repair reply as the answer to its probe, and the monitor read the stream's end only from empty replies. The approved orders had arrived before the open gap was known. |

## An exact P5 check

The first check compared an approval counter with the gap state, so it could not tell which request was approved.
Once gaps could overlap it had to exempt the repairing step, and it needed two corrections (seeds 61 and 28402) to
guess which steps those were. Reading approvals from the datagrams would name the request, but pacing and the channel
window delay them until the gap may have closed. The check now reads each channel's queue after every datagram, and
compares the request with what the packets had shown at its arrival. It needs no model of the probe.

Seeds 1 to 600 approve 83 requests during a later gap, all correctly. `approve_later_request_on_repair` changes only
the formerly exempt step, and fails at seed 26. The same pairing of arrival and decision checks the account limits.

`keep_interrupted_import` first needed 3,322 seeds, because a whole import left the admin node in one poll. The simulated
admin node now sends two requests a poll, so that a crash can interrupt one.

## Wrong guesses

- The liveness steps first accepted an exact balance from any gateway. In seed 25601 a competing login
  had just taken the account, so the old owner's cancel-on-disconnect rightly did nothing. The steps now
  require the current epoch, and start only after delayed logins have reached the sequencer and gateways
  have noticed closed channels (seed 64410).
- "Unavailable" was taken as a withdrawal's outcome while its duplicate was still pending, and that one
  committed during the liveness steps (seed 80988). The administrator now retries such a request.
- Seed 45502 looked like an admin reply without a commit. A leader that was backfilling had applied more
  events in one poll than its memory held, so the observer could not read them yet. That check now waits.
- Seeds 6296 and 27584 pointed at the new rule that a backfilling sequencer is unhealthy. The rule was
  correct, and exposed a fault in trimming.
- `refuse_without_hold` seemed to need 8,653 seeds of the history checker. The mutant also failed
  liveness, which skipped the checker's final pass. With that corrected it takes 2.
- `unchecked_replace` is caught as P4, not as P1 as in the Spin model: the model engine refuses the
  replace, so the ack has no committed order.
- Most mutants fail within 15 seeds. `skip_grant_wait` took 871, because it needs a withdrawal, a
  move and a lagging stream at once, `vote_after_power_loss` 151, and `ignore_withdrawal_epoch` 86 for P1.

## 100,000 seeds after the limit and P5 checks

Four of seeds 1 to 100,000 failed, each through a fault in a check.

- Seeds 53082, 68117 and 89447: the rate check saw one step's approvals by engine, so an interval that began at a later
  order's arrival also counted an earlier order. It now sorts them by arrival.
- Seed 79647: the monitor had seen the missing events before the gateway applied them from a later reply, and so did
  not count that reply as a repair. Every event known at the request's arrival was applied. A step in which the
  gateway applies more of the stream during a gap now counts too.

A second model, which had not written the changes, read both and found that they lose no violation of the rate limit or of
P5. Why the gateway did not use the first copy of the events in seed 79647 was not traced.

## 100,000 seeds after the rewrite

At b4de21d, 14 of seeds 1 to 100,000 failed, and no ground-truth safety check was among them. With the first fixes,
one of seeds 100,001 to 200,000 failed. At c78223c, seeds 1 to 100,000 pass. A sweep takes about 5 minutes on 64 cores.

| Seeds | Cause | Change |
|---|---|---|
| 2957, 4560 and six more | The sequencer's leader sent but received nothing. Its packets counted as contact, so no backup ended a gateway's probe | During a probe only an answer is contact |
| 48895, 68951 | A backup left the view for a disk error and discarded its chunks, which the leader still counted as acknowledged | A newer ack with fewer chunks restarts the transfer |
| 35351 | A backup's log clock only rises, so after it had gained `leader_timeout` no heartbeat looked recent. Drift has the same effect as the simulator's step | Heartbeats echo the time of the backup's ack |
| 136182 | A gateway that received nothing never resent its lost withdrawal decision. It had confirmed all output, so its channel stayed open | Input without an ack also counts toward `channel.timeout` |
| 13565, 36281, 66957 | The history checker took only accepted ids for reused ones after a day roll | Ids without an ack count too |

Two of the first row's seeds were traced, and the others share their symptom. A change of traffic can make a seed pass by
chance, so each product fix has a unit test that fails without it, and the checker's fix was run on equal traffic digests.
For seed 35351, taking the smallest recent delay as the clock's offset was rejected: a link with a lasting delay would
then look current.

## Power loss on three machines

With `fsync` and 20,000 orders/s for 50 s, one host lost its unsynced writes, and later all three did while partitioned.
Every replica restarted as `synced`, and 999,000 requests and 300 final balances showed no violation. The checker read
the clients and the stream, but not the engines' logs. A first run proved less: the machines' tmpfs outlived the
fault, so the markers made every log `intact`. The second run removed the markers, as a reboot does.
