# Operators

## Problem

One token controlled every account, and the audit record had whatever name the caller stated. A firm could not be given its own kill switch.

## Where operators live

| Option | Against |
|---|---|
| A file beside `secrets.toml` | A revocation would hold only at the hosts that have the new file, and a paused node would miss it |
| Signed tokens with an expiry | No revocation before the expiry |
| **A reference event with the token's hash** | One more read for each request. Checkpoints, backups and new generations carry it without further code |

A request first reads the stream's newest sequence from the leader, as a query does anyway, so a paused admin node cannot use an old table.
A kill skips that read if the node knows the token. For every action the sequencer checks the token's id again when it commits, which also
covers a request that was delayed past the revocation. That refusal is not stored, so a colleague can repeat the request id.

The HTTP server checks a token on its only I/O thread, before it reads a body. A lookup there would block, and a lookup on a worker would let
invented tokens occupy the kill switch's threads. So a token ends with a MAC, and only one that the cluster has issued gets a worker.

## Isolation

| Option | Against |
|---|---|
| Each handler checks the firm | A new route leaks by default |
| The admin node checks the subject of an action | The account can change firms before the commit, and a kill would need an account service |
| **The sequencer checks actions; one function checks the arguments of queries** | Both refuse what they do not know |

Reading each response for what it reveals found these:

| Leak | Fix |
|---|---|
| `already_exists` for another firm's account id, username or operator | Only the venue creates them |
| `firm_mismatch` in a credit move or a binding | The subject is unknown instead |
| `request_id_conflict` for an id such as `wire-1`, which also let one firm block another's transfer | The firm's name is part of the key |
| `account_count` and `killed_count` of a filtered list | They count the firm |
| The history of an account that has moved names the previous firm and its accounts | Those fields are removed |

Sequences still show how busy the whole exchange is, as the public feed does.

A firm's officer could have ended the venue's kill by killing and reinstating. The kill records whether only the firm has imposed it.
A genesis has no field for that of an account, so after a new generation it counts as the venue's.

## Secrets

Nodes sent each other `admin_token` in plain HTTP, so changing it broke the audit mirror, backups and drains until the last restart. A changed
`cluster_key` left `cluster restart` waiting for 300 s with a gateway out of service.

| Option | Against |
|---|---|
| A fourth secret for the nodes | Every existing `secrets.toml` would need an edit on each host |
| Apply new secrets by `reload` | Keys are read on several threads, and by the order path's packet codec |
| Take the next step by itself | A repeated command would retire a value that is in use |
| **Derive the node token from `cluster_key`; three named steps, each applied by a rolling restart** | Three restarts |

A receiver caches a key for each sender and salt, so only a sender's first packet tries a second `cluster_key`. `password_key` also told one
cluster from another, in packets, geneses and backups; its first value stays as `identity_key` for that.

## TLS

One port with optional TLS would have shown `/metrics` to firms, and nodes would have needed certificates for each other. So an admin node has a second port.
The FIX adapter wraps its transport and encrypts into memory, so its commit still precedes all output.
