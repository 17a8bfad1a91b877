# Two gates, and what a check costs

`scripts/test` ran its stages one after the other, took 23 minutes on 32 cores, and was the only gate. Eight checkouts were
about to change the code at once on one such machine. So there is now a merge gate, `scripts/check`, and the complete gate
does less work and overlaps it.

All figures come from that machine while other builds kept its load at 20 to 100. They are therefore CPU seconds, and
from one run unless stated.

## Where the time goes, with empty caches

| Stage | CPU seconds | Bound by |
|---|---|---|
| ASan build, new in the gate | 4,770 | CPUs |
| Release build | 3,920 | CPUs |
| clang-tidy | 2,910 | CPUs |
| 52 mutants | 1,900 | CPUs: 186 units to compile, and about 4,000 seeds |
| ASan unit tests | 550 | `gateway_test`, 218 s on one CPU |
| 904 cluster tests | 470, without the detached nodes | Timers: 513 s with four workers |
| Unit tests and 1,000 seeds | 200 | `simulation_test`, 60 s on four CPUs |
| Audit | 100 | Timers: 121 s |
| Spin | 95 | CPUs |

The sum is 7.8 minutes of 32 cores. Tests were never the cost of a merge: compilation is.

## Each change

| Change | Gain |
|---|---|
| clang-tidy 22 instead of 19, which matched every check against the system headers and then discarded the findings | Three files: 31 to 9 s, 21 to 7 s and 10 to 4 s. It has every check of 19 and 19 more, of which four are disabled because they fire on seeded tests, constants and zeroed wire enumerations, and on two calls of `sscanf` and `atoi` |
| `extern template` for fmt 9's `vformat_to`, which 83 files compiled anew. Summing `nm`'s symbol sizes by namespace found it: fmt had more code than the project's own non-inline external functions | `stream_receiver.cpp`: 8.1 to 3.2 s |
| The central check links the commands' objects instead of compiling them again | 9 files of about 20 s |
| A lock for each source file around ccache. A checkout that follows another through a build gets hits until it catches up, and then both compile the same files | Of the running compilers, sampled every 5 s, 17% shared their file name with another before, and 3% after |
| The presets give ccache its base directory | A new clone hit on 132 of 132 files, without a user configuration |
| A mutant compiles only the units that read its files, and links them before the original archives | No copy, configuration and rebuild from ccache, which cost 12 s for each mutant in three runs |
| Results are cached by a hash of their inputs | Unchanged mutants: 1,900 to 9 s. An unchanged `scripts/check` on two cores: 4 s of unit tests instead of 200, and 28 s elapsed in all |

A result's key has the contents of every file that the check reads, its command and Debian's package database, which
stands for all tools and system headers. `clang-scan-deps` lists the headers, so the list cannot be stale as a build's can.
The key is computed again before a pass is stored, because people edit while a gate runs.

## Rejected

| Option | Measured | Why not |
|---|---|---|
| A precompiled header of the standard library, fmt, spdlog and Boost | 1.2 to 2.0 s less on four files of 3 to 15 s | It is 166 MB, needs ccache's sloppy mode, and hides missing includes |
| `-O1` for the unit tests | 17% and 20% on two files | The state machines in headers would be tested with other flags than they ship with |
| `-g0`, or a larger heap for GCC's collector | Up to 2%, and 3% to 9% | Too little for emptying every cache |
| 200 simulator seeds in the merge gate | | All 1,000 take a minute, and only they check that the rare paths are reached |
| Separate CPU sets for the cluster tests | | They mostly sleep, so their set would idle. The computing stages run under `SCHED_IDLE` instead. All cluster tests passed with four workers on four CPUs beside builds at the lowest `nice` priority |

## What went wrong

The mutants first shared a semaphore of one slot for each CPU. Python's semaphore is not fair: a thread that ran seed after
seed kept its slot, while the thread of a low seed waited. Searches passed seed 7,000, and after nine minutes no mutant had a
verdict. Runs of two and three mutants had passed, which hid it. One queue of processes replaced the semaphore.

## Elapsed time in the merge gate

Eleven unit test executables, among them those with real sockets and processes, each passed three repetitions while their
process group was stopped for 400 ms after every 0 to 100 ms. The smoke tests wait for conditions; they were not run
under such pauses.
