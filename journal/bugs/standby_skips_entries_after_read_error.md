# One failed read at a standby's restart drops confirmed actions

Status: fixed

Found by: a model tester.

Symptom: After one EIO on its log, the standby restarted at sequence 0 of 4, applied new entries to that state and reported `following`. Its promotion
lacked a confirmed withdrawal and a kill.

Cause: `follow_log` took a read error for the log's end, and the follower took its state from one pass over the log and its position from another.

Fix: A replay fails at a read error, and `replay_stored_log` returns the position of the state that it built. The standby
opens its files again each second.

Test: `SegmentFileTest.ReadErrorIsNotTheEndOfAStoredLog`.

Cost: At first, [a bad sector stopped the standby](standby_stops_at_bad_sector.md).
