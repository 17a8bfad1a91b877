# An independent check of the risk desk and the upgrade from 0.3.1

A model tester who had written none of the changes ran these on loopback clusters.

| Check | Runs | Result |
|---|---|---|
| Upgrade under load after a stop or a crash, also with a kill pending. Then repeats of old request ids, catch-up from empty disks, backup, a new generation, and restores of both releases' backups | 4, and 1 new generation on unconverted data | Nothing lost |
| Commands and HTTP requests under load, with kills, pauses, cuts, a delaying relay, and one admin clock an hour off. Checked: order, refusals, exit codes, audit rows, balances, and the sequences of kills and closes | 5, with 3,266 actions, 103 faults, 364 confirmed kills and 74 closes. The last 3 had a first version of the fix | One reordering, [late-issue-time](bugs/late-issue-time.md) |
| The console in Chromium under the same node faults | 1, with 92 actions and 15 faults | No violation |
| Account and instrument imports, as spreadsheets and people save them | 126 variants | None misread |
| Cases from reading the code | | [late-issue-time](bugs/late-issue-time.md), [superseded-close](bugs/superseded-close.md), [action-across-generations](bugs/action-across-generations.md) |

Not tried: a step of the sequencer's wall clock while an action waits, and a real suspend; the test stops the page's monotonic clock.
