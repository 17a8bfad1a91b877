# One outcome for a request, and one reading of a firm's accounts

## The problem

Model testers found a dozen ways in which a repeat got another outcome than its request, and six in which a firm saw or
changed an account that had left it. Three hashes identified a request, and two caches held a firm's accounts.

## A request's identity

| Option | Result |
|---|---|
| Hash the caller's arguments, under rule version 4 | Rejected. It does nothing for the ids that 0.4.0 has stored, so the variants would stay beside it. An equal hash would also return a password of the wrong key after a rotation |
| One hash, the sequencer's, in the admin node, the audit record and recovery; a variant for each state that a handler reads | Chosen. It needs no rule version. A test repeats every endpoint, and fails when one is added without a case |

## A firm's lost action

| Option | Result |
|---|---|
| A runbook step that asks for the firm's token | Rejected: the venue has none, and a mistake moves money twice |
| The namespace of the account's firm, not the caller's | Rejected: a retry after `account set-firm` would apply again |
| Also look up the venue's id for a firm's request | Rejected at first: equal deposits that both parties name alike merge, and the venue cannot repeat two firms' equal ids. A tester then showed that a restore or promotion has no audit row, so transfers do this too after generation 0 |
| The admin node searches every firm's key, and then sends | Built and replaced: the other party's transfer could apply between the two steps |
| A transfer also stores a key without a firm | Rejected: neither 0.4.0's outcomes nor a recovery from the trade journal would have it |
| The transfer carries its id's text, and the sequencer derives the other keys | Chosen for transfers. It needs no new state |
| Aliases in the genesis | Rejected: `new-generation` may not get every admin node's directory |
| The admin node matches a venue request with the void audit rows, by id and hash | Chosen. `audit list`, from which the venue works, has the same rows |

## A firm's accounts

A copy of all ledgers for each page is too slow for an export, and a cache that the client's cursor refreshes is no
authorization. `FirmDirectory` therefore applies the stream's assignments between two readings, and copies only after a long gap. A
follower of the order export allows a short gap only, so that a drop copy never makes an admin node read a busy stream.

`account list`, `account top` and `firm show` select their accounts once, and then ask the gateways. An account that moves during such a query
can show the use that it has up to a second later. Checking again would double the copies of each console's refresh.

## Cost

Three alternating runs on 4 shared CPUs of a busy host, with an idle stream, 20,000 accounts, and one firm's 200,000 trade reports. Exports under
a peak load were not measured.

| | 0.4.0 | After |
|---|---|---|
| A creating import of 20,000 accounts with logins | 0.53 to 0.92 s | 0.62 to 0.83 s |
| A firm operator's trade export | 0.13 to 0.18 s | 0.16 to 0.17 s |
| Its order export | 0.67 to 0.79 s | 0.68 to 0.75 s |
| Its `account balance`, median of 200 | 3.1 to 3.9 ms | 3.5 to 4.1 ms |
