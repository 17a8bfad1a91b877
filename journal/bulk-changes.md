# Bulk changes

## Problem

An import could only create accounts, stopped at its first bad row and ignored `firm` and `mode`. 2,000 logins took 63 s, and 2,000 limits 94 s.

## Who decides what a row does

| Option | Against |
|---|---|
| The admin node compares the file with a snapshot, and sends the difference | A retry sees another state and conflicts with its own id. Every rule would exist twice |
| Run the single actions' validation for each row | A firm's limit and an account's linked accounts each take a scan, so the time is quadratic. A file could not swap two accounts between full firms |
| **Requests state results; the sequencer plans each, and checks limits and logins once, on the final state** | A dry run passes through the log |

Updating is opt-in, because 0.3.1 promised to refuse an existing account. A cell that changes nothing publishes nothing, so a repeated import is no
control for 40,000 accounts. That would let a rerun succeed while an engine has yet to apply the first run, so nothing is skipped while any command is unconfirmed.

A misspelled firm becomes a new one. The result names each new firm, and one that differs from another only in case is refused.

## Removal

| Question | Choice | Reason |
|---|---|---|
| Unbind from a live login | Refused until it is disabled | Disabling already holds against a paused gateway |
| Leave a gap at its UserRefIdx | No; `--renumber` accepts the shift | Every client library waits for each index |
| Reuse a deleted username | Never | A FIX adapter would resend the stored reports to the new holder |
| Close a live account | Refused until its kill is confirmed | Then no order is open and the stream has every trade |

## Measured

Whole commands in milliseconds, three runs, on four CPUs of a busy machine. A full row has a balance, a limit, a mode, one of 200 firms with a limit, and a login.
The update changes each row's balance, limit and firm.

| Rows | 2,000 full | 20,000 full | 199,000 with balance and firm |
|---|---|---|---|
| Dry run | 132, 67, 75 | 386, 417, 367 | 775, 738, 889 |
| Create | 146, 110, 98 | 707, 616, 623 | 1,376, 880, 934 |
| Update without a change | 74, 112, 87 | 502, 400, 447 | 1,373, 1,152, 1,543 |
| Update | 134, 207, 141 | 774, 797, 768 | 4,210, 4,225, 4,584 |
| Export, one run | 23 | 66 | 452 |

`account close`, `login delete`, `operator create` and `revoke` took 19 to 51 ms at each size, and once 202. `login sessions` for a firm took 17 to 54 ms, and up to 330 ms
with 600,000 accounts, because it copies all ledgers to learn the firm's.

The sequencer takes no other input during an import. With 5,000 orders/s, a reading of its clock waited 251 ms for the creation of 20,000 full rows and 694 ms for their update.
The orders' longest round trip was 63 ms, and none was refused. The profile is flat: the largest part, 10%, is the ordered map of logins.

Of 68 variants of a file as spreadsheets and people save it, 35 gave the same accounts and 31 a refusal that names the cause. In the other two, a tab or a line break separated logins.
