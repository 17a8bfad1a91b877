# Credentials after a restore

## Problem

A model tester reset a password, disabled a login and deleted another, restored an earlier backup, and traded with all three. Nothing that survives the loss of a
site shows which credentials were revoked, so only an administrator can decide which are still valid.

## Decision

`admin_token` and `cluster_key` are replaced, because only the venue uses them. Passwords and operator tokens are held until the restore's market halt ends. That halt
already marks the time in which an administrator repeats lost kills and limits, so a second gate and its command would add a step and no knowledge.

| Not chosen | Because |
|---|---|
| Draw a new `password_key` | Every firm would need a new password before it could trade again |
| Keep the old key aside until a `rotate-secret` step accepts it | It takes a restart of every node, during the outage |
| Disable every login in the genesis | It loses which logins were disabled before, and enabling takes one action for each |
| Reject a held login | The client libraries stop for good at a rejection. After a closed connection they retry |

None of these was built. A held credential is one that equals the genesis's, so the only state is one flag in the halt's event. The sequencer copies the flag to each
further halt, because a snapshot keeps only the newest halt or resumption.

`market resume` accepts every credential that was not replaced, so an administrator who skips the runbook's step still revives them. A new generation holds none: its
audit record lists the lost actions, and its gateways stay stopped until they are repeated.
