# status_reports_false_link_faults: `cluster status` blamed the links of a replica whose group only lacked a quorum

Status: fixed

Found by: a model tester.

Symptom: With both backups stopped, it named the last replica in a `fault:` line, for which the runbook says to replace the node.

Cause: `channel_link_down` is also 1 for a channel that makes no progress.

Fix: A channel's gauge counts only if each group at its ends has a leader.

Test: `test_status_blames_no_link_for_a_group_without_a_quorum`.

Cost: A broken link to a group without a leader shows only once it has one; links within the group show as before.
