# Defaults, imports and backups

## Durability

On one machine, `replicated` loses acked trades in a single power loss. The default is now `fsync` there.
Release 0.1.0 wrote `durability = "replicated"` into every file, so a chosen value cannot be told from the
default. Changing only the default for an absent key would have protected nobody. Version 1 files on one
machine are therefore read as `fsync`: the wrong guess costs latency, and not data.

## Unknown CSV columns

An import with `Max Notional` and `Max Qty` created accounts without limits. The old check compared four-letter
prefixes only.

| Option | Problem |
|---|---|
| A warning | The accounts exist without limits by then |
| Synonyms | Guesses at a risk limit, and is never complete |
| Refuse every unknown column | Breaks files with a `name` column, which were documented to work |
| Refuse those that look like a limit or hold a number, if an optional column is absent | Chosen. `#` before the header ignores one |

107 rewritten forms of the two sample files gave no silent misread. Exponents and `25,000` are refused on
purpose.

## Backups

Copies of several running groups are never consistent, and restoring one group's files makes its peers stop.
A copy of a whole stopped cluster is consistent, but after its restore sequences and match numbers repeat, and
nothing inside the cluster can tell.

A backup is therefore one sequencer replica's files, which hold every balance, control and trade, plus the audit
record. A restore starts a new generation from it, so no number repeats. Open orders are not kept; they would
be stale by then. The copy is taken file by file while the replica runs, then read back, and repeated unless it
reaches the sequence that was confirmed when the command began.

The first verification started at the copy's first readable event, and so passed a journal whose first block
was corrupt. It now starts where the journal was trimmed.

A new generation hard-links the closed journal files, and rewrites only each generation's last from all sources
and the log. Rewriting every file would repair more, but trading is down while it runs.

## Voided executions

An engine's match numbers are consecutive, so the voided ones are those between its last surviving trade report
and its log's end. Channel message counts looked cheaper than searching the journal backward for that report,
but their bases differ across the format upgrade.
