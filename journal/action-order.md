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
- It goes through the log, so that every replica has the same clock. Each reading adds 1 ns, and ages under 100 ms count as 0,
  so sequential actions work across a gap that the clock omits.
- A kill reads no clock, so it waits for nothing. It counts as issued at its commit, which errs toward staying killed.
- Settings are single fields. With one time for each account, two jobs that set different limits would refuse each other.

The cost is one more commit and HTTP round trip for each such action, and at most 384 KiB of checkpoint.

## A clock that never runs ahead

The first clock was the log's wall time. An action that waited for its reading then looked newer after a forward step, and after
[a new generation](bugs/action-across-generations.md). A reading less an age is safe only on a clock that is never faster than real time.

| Clock | Result, on paper except for the last |
|---|---|
| The wall time, with the generation's creation time in the genesis | Compares two hosts' clocks, and leaves the step |
| A log position | An action that starts during an outage has read none |
| The log time | Jumps by an hour when the whole group restarts, and by a slow round trip at an election |
| The log time without the gaps between views | Safe, but a gap includes up to a minute of idle time. A `resume` during an ordinary election would be refused for a `halt` long before it |
| Each gap counts as far as both the log time and the wall time agree | Wrong if a slow election meets a skewed clock |
| **Each gap counts as long as the new leader has held the last entry, by its own monotonic clock** | Chosen. Within a few milliseconds at an ordinary election; a restart of the whole group counts as 0 |

An omitted duration makes an action look older, so an earlier one could undo it. The stored time of an action from before the
view is therefore raised by what the clock may have omitted. The cost: of two actions on one setting that both wait through a
restart of the whole group, or through two elections, the first to arrive wins, and the other gets `superseded`.

## The sequence of a kill or a close

`day end` printed the sequence of its own event, which the engines apply later, so trades of the day followed it. A kill did
the same. Both now return, store and audit the sequence of the event that the last engine's confirmation publishes.

Doing so for every action was rejected. The others have no such event, so their sequences could tie, and the runbook repeats
lost actions in sequence order. A second field would need a new format for 8 million stored outcomes.
