# A promotion verifies what it installs

## Problem

Model testers found five ways in which a promotion lost confirmed data without stating it, or failed after it had barred the old site. In each, the command
checked the standby's directory, and then installed something else.

## Decision

The promotion stages the new cluster, derives the loss statement from the staged files, writes the record that bars the old site, and only then renames the
genesis into place. `test_promotion_keeps_or_states_or_refuses_after_damage_to_any_file` corrupts, truncates and removes each file of a standby.

| Question | Choice | Not chosen |
|---|---|---|
| How to stop the follower | A lock on the standby's directory. It ends with the command's process, so a refused or killed promotion leaves the standby following | A provisional promotion record, as in 0.4.0: the old site's nodes take it as final |
| Which journal files to rewrite | Those that lack an event of the log. The others are linked, and the staged journal is then read once | Reading each file before linking it, and again for the statement, which doubles the outage's longest step |
| How to notice a short audit file | The standby records the sizes that it reports | Requiring an audit row for each surviving action. An unconfirmed action can lack one in an intact copy, so the statement only lists those |
| What to do with a corrupt audit line | Keep the intact lines under another file name | Keeping the name: a line has the same offset in every copy of a file |
| Where the scrub runs | On its own thread, which also rebuilds closed journal files | On the follower's thread, for which confirmations wait |
| How to repair the log | By a checkpoint of the state in memory | Fetching it again, during which the copy would lack confirmed actions |

The alternatives were rejected by reasoning; none was built or measured. The scrub's position is not stored, so a restart begins a new pass.
