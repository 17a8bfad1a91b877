# Starting and stopping nodes

## Problem

Fault tests send SIGKILL and SIGSTOP to nodes while other clusters run on the same machine. A signal must
never reach a process that inherited a pid. A benchmark that is itself killed must not leave 51 polling
processes behind. And `cluster down` has to empty `/dev/shm`, where the replicas' markers are.

The alternatives below were rejected from their documented behavior; none was built or timed.

## Finding a node

| Option | Result |
|---|---|
| Pid in a file | Wrong after pid reuse, and a zombie looks alive |
| Pid and start time from `/proc` | Two concurrent `up` commands both start the node; a parent killed before it writes the file leaves a node that nothing can find |
| `flock` taken by the parent and inherited | Prevents the double start, but does not report who holds it |
| POSIX lock taken by the child before exec | Chosen: `F_GETLK` returns the live owner, and signals go through a pidfd |

A process loses a POSIX lock when it closes any descriptor of that file, including a close-on-exec one that
another thread of the parent happened to have open. One mutex around spawning and lock queries rules that out.

## Cleaning up after a killed benchmark

`PR_SET_PDEATHSIG` was the first plan. It fires when the spawning thread exits, so a node restarted from a
fault thread would die with that thread, and it removes no files. Instead a watchdog process, in its own
session, reads a pipe from the benchmark and runs the equivalent of `down --force` at end of file. A starting
child holds the pipe until its exec, which is after it takes its lock, so the watchdog cannot miss it.

## Markers

A crashed replica proves with its tmpfs marker that its journal is complete. If `down` only deleted the
markers, then "kill two replicas, `down`, `up`" would look like a power loss and the group would stay down.

| Option | Result |
|---|---|
| Leave the markers of crashed replicas | Files outlive the cluster |
| Move them to disk with the boot id | A restored copy of the directory would bring back a marker that vouches for an old journal |
| Restart the replica, then stop it cleanly | Chosen: it needs no new recovery rule |

If that restart fails, `down` stops the other nodes, keeps the markers and reports why.
