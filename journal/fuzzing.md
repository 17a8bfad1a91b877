# Fuzzing and sanitizers

Most parsers sit behind a checksum, a tag or a login, which random bytes never pass. So each target repairs the
checksum, signs the packet or logs in, and seeds come from the production encoders instead of stored files.

A fresh cluster for each input would be too slow. The datagram targets record what one node receives in a
cluster, and replay mutations of it to that node alone. The gateway session needs live peers, so 500 inputs share a
cluster, each with its own account.

A node that sends authentic nonsense is outside the failure model, and its peers stop on an assertion. Reporting
each of those would hide memory errors, so behind a tag or checksum an assertion only ends the input.

## Findings

| Target | Fault | Fix |
|---|---|---|
| `client_reports` | A restated order with UserRefNum 0 dereferenced a null pointer | A protocol error |
| `engine_checkpoint`, `sequencer_checkpoint` | A payload shorter than its header gave a span of nearly 2^64 bytes | Read the header first |
| `account_service_datagrams` | A transferred ledger with over 32 restrictions indexed past its array | Assertion |
| `account_service_datagrams` | A ledger transfer allocated 43 GB for the account count in one reply | Memory grows with the pages received |
| `engine_backup_datagrams` | A replicated command with an invalid peer indexed past the channel table | Assertion, also for checkpoints |

In a run of 60 s on a busy machine, the packet and text targets took 26,000 to 820,000 inputs, but `gateway_session`
only 694, `history` 869 and the leaders' datagram targets about 2,000. A further 2,900, 5,000 and about 12,000 each
found nothing. Those targets need much longer runs.

## Reaching the request and checking paths

| Target | Harness | Inputs | Lines | Branches |
|---|---|---|---|---|
| `gateway_session`, of `src/gateway` | Four reads on one connection, 60 s | 1,127 | 72% | 52% |
| | A script of logins, faults and framed messages, 2 x 7 min | 52,000 | 88% | 75% |
| `history`, of `src/history` | One written seed, 60 s | 1,225 | 58% | 47% |
| | Twelve simulator histories as seeds, 2 x 7 min | 88,000 | 76% | 76% |

The figures are `llvm-cov` over each final corpus, on a busy machine, so they combine the better harness and the longer
run. At an equal 60 s, libFuzzer's covered edges in those directories rose from 1,141 to 1,253 (with fewer inputs) and
from 1,128 to 1,692. Most of the uncovered history lines read live logs or format results, which no file reaches.

`history` took 20 inputs a second, because each allocated a ring for 4 million trades. With a ring of 16 it takes over 100
of inputs that are 20 times as large. It then found that `kestrel verify` aborted on a genesis amount whose difference
overflows; that is now a damage error. Sums that overflow only after ten maximal transfers, or thousands of maximal
trades, still stopped it with an assertion, until the [second review](specification-review.md#second-review). `gateway_session` found nothing.

## Sanitizers

`scripts/check-sanitizers` ran to its end once for each preset, and both runs failed.

| Step | ASan and UBSan | TSan |
|---|---|---|
| 19 unit test executables | Passed | 18 passed; `cluster_test` had a report |
| `fuzz_replay_test` | Aborted | Passed |
| 32 simulator seeds | Passed | Passed |
| `kestrel bench` with faults, `udp` and `shm` | Passed | Failed |

| Report | Cause | Change |
|---|---|---|
| Data race in `Metrics` | A channel registers metrics on first use, while an HTTP thread iterates the map | A mutex for registration and enumeration |
| Double lock of `pid_file_mutex` | TSan intercepts `clone` as `fork`, despite `CLONE_VM` | Call glibc's alias `__clone` |
| A `bool` of value 2 in `apply_restriction` | A mutated event from an authenticated node | The `asan` preset omits the `bool` check, as `fuzz` does; the load remains |
| `SIGABRT` in `core_test` | The script counted a death test | `handle_abort` only for the cluster runs |

The script has not run again since these changes, so no cluster has yet passed under TSan.

After those changes, TSan reported two more races, both inside uninstrumented libraries. The log thread
is now joined before its logger is released, and calls from cpp-httplib are suppressed. On 394ec11,
`scripts/check-sanitizers` passes with both presets.

## Invalid `bool` values

Validating in the loader would need a field list for each struct, and a branch for each field on the order path. `Flag`
needs neither. To keep new `bool` members out, `WireValue` casts all-ones bytes to the type in a constant expression.
Clang diagnoses that and GCC 12 does not. It found one member that a search had missed, in the history file, and
another that was added minutes later. Both presets now have the check enabled.

## Release 0.4.0

Neither the fuzzer nor ThreadSanitizer had run since 0.3.1, and most new parsers had no target. There are now targets for FIX
messages, the feed's receiver, archive and codec, the log's codec, packed rows, imports, labels, grants, the admin API's texts, and
both directions of the standby's protocol. Each target ran for 45 to 90 s. Format 1's migration, the flat checkpoints of earlier
releases, the FIX adapter's reading of the order export, and the Python client have none.

| Tool | Fault | Fix |
|---|---|---|
| `standby_replies`, `engine_checkpoint`, `sequencer_checkpoint` | A checkpoint's view count gave a span beyond its end. `check_support` had moved before the read that checked it | Assertion |
| `engine_leader_datagrams` | A backup's wall time near the minimum overflowed its difference from the leader's | It is clamped, because a wrong clock must not stop the leader |
| ThreadSanitizer | No node started: `reserve_heap` gave `aligned_alloc` a size that was no multiple of the alignment, which glibc accepts | It is rounded up |

Only a faulty node can cause the first two. ThreadSanitizer found no race in the unit tests, 32 simulator seeds, the bench with
faults on both transports, or the cluster tests of the feed, the order record, the drop copy, TLS, operators, firms, imports, breaks,
backups, secrets, the standby, FIX accounts and engine sets. Two further reports were false, and are in tests/tsan.supp.

## Release 0.4.1

At e7a2522e, each of the 34 targets ran for 90 s at idle priority on a busy host, so some had only a few thousand inputs. The new decoders `trade_codec`, `log_codec` and
`compressed_payload` had 150,000 to 810,000. One target failed: [history-engine-id](bugs/history-engine-id.md).
