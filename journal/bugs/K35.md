# K35: a confirmed kill may not be synced at the engines

Status: not a bug, by analysis; nobody has reproduced a lost kill.

Found by: the project's records.

Symptom: None was seen. The concern was that power loss at the engines could undo a confirmed kill in `replicated` mode.

Cause: The sequencer syncs a kill before it is confirmed, but an engine only commits it. After power loss on one replica
the other two have the entry. After power loss on two, a group that may lack a commit stays `blocked`, and accepts no
order. It continues only in a new generation, which takes the kill from the sequencer's synced log and has no open
orders. A sync at the engines would therefore change no outcome.

Fix: None is needed. A killed account's gateway now also fences every engine with the kill's epoch.

Test: The simulator cuts the power of whole `replicated` groups, and requires every commit or `blocked`.
tests/cluster/test_new_generation.py checks that a kill survives into a new generation.

Cost: None.
