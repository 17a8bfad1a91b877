# K33: the fleet's faults, CPU contention and the login storm had not run at peak load

Status: partly fixed. Overload of the fleet and long runs at its peak are still not measured. [Separate machines](../scaling.md) are.

Found by: a model that read the project's records.

Symptom: Nothing showed how the fleet behaves in those cases.

Fix: Each ran as `kestrel bench --profile fleet --rate 3e6 --duration 25 --fault NAME` on a quiet host with 32 vCPUs,
alternating with 22a83c2. No run had a violation, a wrong refusal or an unanswered request, and every fault recovered.
[peak-1](peak-1.md) has the sequencer's crashes, and the runs on a busy host.

| Fault | Recovery, ms: 22a83c2 | e6feb6b | Unavailable: 22a83c2 | e6feb6b | View changes: 22a83c2 | e6feb6b |
|---|---|---|---|---|---|---|
| none | | | 0 | 0 | 3 | 0 |
| `engine-crash` | 23 | 14 | 0 | 0 | 2 | 2 |
| `gateway-crash` | 22 | 28 | 0 | 56,453 | 1 | 1 |
| `gateway-pause` | 320, 344, 317, 318 | 321, 334, 324, 492 | 4,026, 0, 0, 0 | 401,206, 0, 0, 0 | 3, 0, 0, 0 | 1, 0, 0, 0 |
| `cpu-contention` | 329 | 129 | 8,765 | 0 | 0 | 0 |
| `login-storm` | 319 | 410 | 0 | 0 | 0 | 0 |

Both refusing runs of e6feb6b gave `stream_gap`, and had a view change that the fault does not explain. They were not
traced; three repeats of the pause with logs did not show it. A gateway now also refuses while its stream is only
delayed ([stream-10](stream-10.md)), which may be the reason.

A model tester ran d2f288a on four to six CPUs of a busy machine. These passed: the fleet at 50,000 orders/s with all
faults but `cpu-contention`, twice for 70 s; three workloads with random faults; a surge of 3M orders/s for 3 s on `small`,
with 1.6 million refusals and a recovery of 5.8 s; and a login storm of 10,000 sessions. With 40,000 sessions the logins did not
finish within 60 s there, and nor did they on 22a83c2.

Test: None in CI, because these runs need a whole host.

Cost: None.
