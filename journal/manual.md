# The manual's size

## Problem

The README, `docs/` and the changelog had grown to 48,700 words, with no tutorial. Each fix had added its rare case to the page of its feature, so
a client's author read login arbitration before the first request. Eleven of the 26 pages described internals or test tools.

## Options

| Option | Result |
|---|---|
| Shorten every sentence | Not tried: the pages were already so compressed that they were hard to read |
| Delete the rare cases | Rejected: they are the contract that the tests check, and a promise would have become weaker |
| Move them to headers | Rejected: an edit of a comment in `src/core` or `src/wire` recompiles nearly everything |
| Move them to a `README.md` beside the source, which the manual links and the package installs | Chosen |

The first rewrite had 21,000 words. Most of the difference moved, and was not deleted: about 10,000 words of internals and test tools, 2,500 of the bench's reference, and 10,000 of
rare cases. The changelog lost the most, from 6,700 words to 1,800, because it keeps only what a user must know or do. The cost is that a rare case is one link further away.

## Keeping it true

`tests/cluster/test_manual.py` runs the README's and the quickstart's commands as printed, and compares their output. It also checks each link, each printed command and option against
`--help`, and that each setting that `cluster init` writes is described. Generating the command and settings tables was rejected: `--help` already is that reference.

Reading the pages against the code found these wrong or incomplete claims:

| Claim | Fact |
|---|---|
| SIGHUP reloads addresses "and no other setting" | It also reloads `max_rule_version` |
| A venue's `risk` role has "halts" | It can halt, but not resume |
| The FIX Text of a cancel is one of eight names | There are ten; `post_only` and `halted` were missing |
| The workloads in `kestrel bench --help` | `huge-books` was missing |
