# K32: the sanitizers, the fuzzer and a long sweep had not run on this code

Status: fixed. CI still runs neither the sanitizers nor the fuzzer.

Found by: a model that read the project's records.

Symptom: None was known. These are all the runs, on a busy machine.

| Run | Commit | Result |
|---|---|---|
| `scripts/check-sanitizers asan` | d017a79 | Passed |
| `scripts/check-sanitizers tsan` | 39f704c | **Failed:** four reports of one unlock in `CrashWatcher` |
| `scripts/fuzz 180`, all 20 targets | 39f704c | **Three failed:** `engine_leader_datagrams`, `engine_backup_datagrams` and `packet_trailer`. The others took from 16,655 (`gateway_session`) to 9.5 million inputs |
| Those three, `sequencer_datagrams` and `gateway_session`, 180 s more | With the first fixes | **`packet_trailer` failed** again. The others passed |
| `packet_trailer`, 180 s | With its second fix | Passed, 6.9 million inputs |
| tests/cluster under ASan and UBSan, without test_package.py | d2f288a | No memory error or undefined behavior. 558 passed, and **ten failed:** two under `strace`, where LeakSanitizer cannot run; one limit on resident memory, which ASan's quarantine exceeds; six without a fixture, since fixed; and [one flaky test](flaky-snapshot-count.md) |
| Seeds 1 to 25,000 | b555589, with the first fix of late-restatement | Passed |
| Seeds 25,001 to 50,000 | 412f4f0, with the change of 6f822f8 | Passed |

Other sweeps found three false alarms of the checks, in [late-restatement](late-restatement.md) and
[isolated-gateway-wait](isolated-gateway-wait.md), and a group that an obsolete marker had blocked.

Cause: `GroupClock` subtracted times from a peer's status without a check, so a nonsensical one overflowed. The other two
reports were false. GCC 12's TSan does not intercept `pthread_mutex_clocklock`. The seed of `packet_trailer` was a signed
packet with one inverted bit, which the fuzzer inverted again.

Fix: The overflow fails an assertion, like other nonsense from an authentic peer. The unlock is suppressed, and the seed
has no tag. A first attempt accepted an input that equals its own signed copy, which never holds, because the salt is random.

Test: `status-time-overflow` in two directories of tests/fuzz/corpus. It fails only under UBSan.

Cost: Three overflow checks for each heartbeat.
