# Format 1 leaves the roles

Format 1 took 4,600 lines, and 69 other files knew of it: each sequencer class had a second loader, the log had a second kind of entry, and
the trade journal a second reader. Every new feature had to keep those paths right, for one release that preceded 0.1.0.

## What must be converted

Not only directories of format 1. A release from 0.1.0 to 0.3.1 imported the old entries into segments of format 2, and kept the old
checkpoint until it had taken two more, which a quiet cluster never does. So a directory that 0.3.1 wrote can need the old rules, followed
by its own. No fixture had that; `1d88627/upgraded.tar.xz` now does.

| Option | Verdict |
|---|---|
| Each replica converts its own directory at its start | A checkpoint must end at a committed entry, and one replica cannot know whether its last entries are. Dropping them loses acked orders; keeping them can diverge |
| Run three replicas with the old hooks inside the command | The hooks stay in `Replica` |
| Start a new generation | Loses open orders and a trade that is queued at an engine |
| **Convert a group's three directories together** | The election's own restart rule picks the log. Several hosts must copy directories |

The position keeps its view and index, and gets a history id, so sources still compare as before.

## What stays in the roles

A channel between groups keeps two byte offsets, and the first confirmation discards what the peer had received under format 1. The
migration could settle that, but the logs and checkpoints of 0.1.0 to 0.3.1 contain those fields and must replay, so it is a rule of
format 2. Keeping it also lets each group migrate by itself. `src/legacy` keeps the two other relics of format 2: checkpoints without
section headers, and the request counter.

## The sequencer's checkpoint

The converter writes version 1 of each section from literal sizes, instead of calling a loader in each class. Entries of 0.1.0 to 0.3.1
follow that state, so it must equal what those releases computed. Before the old hooks were deleted, both paths gave the same bytes for all
18 replica directories of the two old fixtures. The first attempt did not: it gave the market's phase one byte instead of four.

## Crashes

A rename cannot replace a mount point, so each step happens inside the data directory, in a subdirectory whose name is the progress. The
commit point is the first rename to `migration.verified`, which follows the staging of all three. The old release could run between an
interruption and the repetition, so the staged files carry a copy of the old `replica.state`, which must still match.

The test kills the command before each of its renames and directory removals, or fails a sync, repeats it, and requires the files of an uninterrupted run.
Power loss is not injected; each step syncs its directory before the next.

## What was given up

- `kestrel journal` no longer lists orders of format 1. The old release does, from `format-1`.
- A cluster of both formats that crashed in `replicated` mode must first be stopped cleanly by its own release, if too few replicas are
  whole without their markers.
- After a loss, the voided executions of an unmigrated engine are only those that the sequencer had not confirmed.
