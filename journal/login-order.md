# The sequencer orders logins

## Problem

Up to 0.3.1 the sequencer ordered an account's logins by their estimated arrival times. `LastLogins` kept five times for each
account, corrected them at each leader change and restart, and trusted a wall clock within a round trip. Six bugs had no fix
within that rule. [gateway-logins.md](gateway-logins.md) lists them, and has the gateway's half of this decision.

Three things must hold. An order that an end marker has declared dead stays dead. A client's abandoned login does not end its
later session. A failover does not take another client's account.

## Options

The first four were rejected by argument, and not built.

| Option | Result |
|---|---|
| Better estimates | No node can observe which of two gateways received its login first |
| Log order alone | A paused gateway's abandoned login ends the live session, and its orders become live. The mutant `unconditional_login` is this option: the simulator finds such an order at seed 352 |
| Refuse a second login while a session exists | Every failover waits for a timeout |
| A durable report log that any gateway can replay | A second commit before each report, and logins would still need an order |
| A conditional request, and logins that the client numbers | Chosen |

The sequencer keeps each account's last login: its stream sequence, its ordinal, and its client's run and number. A request names
the sequence that the gateway had applied before the login arrived. If the last login is newer, the reply is a conflict, and the
gateway refuses the early orders and checks for a close before it asks again. A lower number of the same run, and a reconnect of
another run, are refused. `LoginRecords::check_login` is these three comparisons, and reads no clock.

The price is in [gateway-logins.md](gateway-logins.md#measurements). Login Accepted follows a commit: its median rose from
742-827 µs to 893-1,083 µs, and with `fsync` from 729-755 µs to 1,391-1,786 µs. The end marker is no later. A storm of 10,000
accounts recovered in 146-229 ms, against 160-201 ms. With 40,000 accounts on starved CPUs, both versions have long failover storms,
and the new one may have more. A plain login that still waits, and whose close is lost, can take the account from a later one.

## What the first design got wrong

Both faults come from a killed account, whose logins take neither an epoch nor a sequence. The first model had no kill.

| First design | Fault | Instead |
|---|---|---|
| After a conflict, repeat with the sequence from the reply | Logins during a kill share the next event's sequence. A repeat that is delayed behind another such login has no second conflict, so a closed login wins | The repeat names the ordinal of the login that it follows |
| A session renews by epoch; if an older session regains the account, the stored run becomes "unknown" and matches any reconnect | A session that a later login had replaced during the kill regains the account, and the later one loses it | `RenewalRequest` names its login's ordinal. The unknown run is not needed |

They are the mutants `REPEAT_BY_SEQUENCE` and `RENEW_BY_EPOCH` of `models/logins.pml`. Raising the stored sequence at each login
would also have fixed the first, but it can then lead the stream, and cause conflicts on an idle cluster after the reinstatement.

## Evidence

Spin finds no error in three logins: two of one client and one of another, or three of one. The largest case, with a kill, has 1.9
million states. It rejects each of 12 mutants. Two numbered logins of each client did not finish within 200 s.

The simulator compares the sequencer's replies with what each client did: when it connected, when its bytes and its close reached the
gateway, and how it numbered its login. It catches each of 15 mutants within 352 seeds. These are its counts for seeds 3,001 to 6,000,
before the slow link below was added:

| Case | Count |
|---|---|
| Conflicts | 13,770 |
| of a closed login; during a kill; of a repeat | 1,191; 971; 566 |
| Logins that took the account from one that began later | 610 |
| Logins decided after a change of the sequencer's leader | 661 |
| Lower numbers refused; of those, with a lost close | 301; 60 |
| Reconnects refused | 2,551 |
| Renewals refused after a login during a kill | 616 |
| Early orders refused after a conflict | 651 |
| Orders that an end marker declared dead, and no engine had accepted | 5,066 |

## What failed in the checks

- **Checking only outcomes.** A revived order needs a lost close, a late grant, a free order id and an available balance at once.
  Four mutants were not caught after minutes of seeds. The checker now requires the conflict itself whenever a login follows one that
  began after its arrival, and one fault delays a gateway's link to the sequencer during a race. Three of them now fail at seed 8, and
  the fourth at seed 291.
- **Independent faults rarely coincide.** `fix_logout_ahead_of_gap` needs a lost report and an invalid message behind the next Logon,
  and was first caught at seed 7,476. With one fault that does both, 15 of the first 300 seeds catch it, against none.
- **The simulated TCP never showed a close** before the gateway had read to it, so no earlier run reached `has_peer_closed`.
- **The history checker assumed that orders follow their session's end marker.** With early orders of competing clients it reported
  correct acks as violations, in about 1 seed of 250. A first fix compared session indexes, which do not follow the grants. It now
  tracks the early orders of each session that is still recovering.
- **The audit cannot see a conflict.** It requires that an early order is served only if no other login came within 1 s, outside its
  faults. That held for 8 of 263 sessions in one run, so the simulator carries this rule.

The simulator found one fault in the product before its release. Both libraries passed an order that was restated after a moved
account's marker to the application, as a live ack.

Neither the simulator nor the audit checks what a library does with a pending cancel after another client. The model does, and so do the libraries'
own random histories.

## Stored logs

`LastLogins` and `wire/legacy_login_messages.h` remain to replay the logs of 0.2.0 to 0.3.1. Their state is dropped at the first
entry under the rules of 0.4.0. `Application::on_view_started` has no other user.
