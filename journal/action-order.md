# Ordering the risk desk's actions

## Problem

With the admin nodes down, a model tester confirmed Reinstate and then Kill in the console. Each retried on its own timer, and
the account ended reinstated. A request id makes an action apply once, but says nothing about its order. The same happens with two
commands, and with one request that a network, a paused admin node or a cut channel holds. So the page cannot fix it.

## Options

Only the last was built; the others failed on paper.

| Option | Result |
|---|---|
| The page cancels an older action's retries | A request in flight still applies, and other pages and commands are unaffected |
| A counter for each page | Orders one page's actions, but not a command against a page |
| Refuse if the setting changed after the sequence that the caller last read | Of two waiting actions, the first to arrive wins, so an older resume refuses a newer halt. A command that starts during an outage has read nothing, and its first read can follow the kill |
| The caller's wall clock | A desk whose clock is a minute behind is refused for a minute after each change, and one that is ahead undoes kills |
| **The sequencer's clock, read through the log** | Chosen |

The caller reads the clock once, passing the action's age by its own monotonic clock, and sends the result with every attempt.
The sequencer stores the issue time of each setting's last change, and refuses an older one.

- The reading is taken after the question is sent, so it is late by up to its round trip. One that took over 250 ms is repeated,
  up to three in all. Accepting the third as it was [failed on a slow link](bugs/late-issue-time.md). Subtracting its excess
  round trip failed too: the action then looked older than an earlier one. So an issue time is an interval, whose start is
  checked and whose end is stored.
- It goes through the log, and not to the leader's clock, because the log's wall time is corrected by peers and can stand still.
  Each reading adds 1 ns, and ages under 100 ms count as 0, so sequential actions work while it does.
- A kill reads no clock, so it waits for nothing. It counts as issued at its commit, which errs toward staying killed.
- Settings are single fields. With one time for each account, two jobs that set different limits would refuse each other.

The cost is one more commit and HTTP round trip for each such action, and at most 384 KiB of checkpoint.

## The sequence of a kill or a close

`day end` printed the sequence of its own event, which the engines apply later, so trades of the day followed it. A kill did
the same. Both now return, store and audit the sequence of the event that the last engine's confirmation publishes.

Doing so for every action was rejected. The others have no such event, so their sequences could tie, and the runbook repeats
lost actions in sequence order. A second field would need a new format for 8 million stored outcomes.
