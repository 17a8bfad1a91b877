# Logins at the gateway, without clocks

## Problem

Up to 0.3.1, the login that had reached its gateway later was to win. No node can observe that. The gateway estimated each
arrival from kernel timestamps, connection ages, its own pauses, wall-clock steps and a bound of the sequencer's clock, with
100 ms of tolerance. Each wrong estimate ended the wrong session or revived an order, and six bugs had no fix within that
rule: [K2](bugs/K2.md), [verdicts-5](bugs/verdicts-5.md), [grants-6](bugs/grants-6.md), [arrivals-6](bugs/arrivals-6.md),
[arrivals-7](bugs/arrivals-7.md) and [departures-6](bugs/departures-6.md).

## Choice

Only the sequencer orders logins. The gateway contributes one fact: the stream sequence that it had applied when it last found the
connection without input. If another login took the account after that, the sequencer answers with a conflict. The gateway then
refuses the orders that precede Login Accepted, and asks again unless the client has left.

| Question | Options | Chosen, and why |
|---|---|---|
| Where do early requests wait for the grant? | In the pending login, with the session created at the last reply; or in an account that is not yet current | In the account. The first option leaves a time between one account's grant and the session in which a withdrawal or another local login can acquire it, so it needs a comparison of grants. With the second, each reply applies at once and in log order, and an account that is bound later takes the same path |
| When do early orders end after a conflict? | When the connection first drains after Login Accepted; or Login Accepted waits for that drain | The wait. Otherwise an order that follows Login Accepted is refused if it shares a read with an earlier heartbeat |
| How is an early order refused? | At once, as at a disconnect; or in its turn, after the fences | In its turn. Before the fences, a resend of a live order would get `unavailable` unless its client is plain |
| What does a closed login take after a conflict? | Nothing; every account if a cancel followed it; or only the accounts with an unsent reduction | The last. Its cancel works as before, and the later login keeps its other accounts |
| When is the accept queue sampled? | Every 5 ms; in each poll; or every 5 ms and after each event that is not a trade report | The last. With the first, a client that logs in again within 5 ms conflicts with itself. The second adds two system calls to every order |

The cost is a weaker rule for plain clients: a login that still waits can take the account from a later one, and an early order gets
`unavailable` whenever the gateway has not yet seen the previous login.

Of n simultaneous logins for one account, each round grants one, so they make up to n(n+1)/2 requests. Each needs valid credentials.
A gateway [now limits them](failover-storms.md) to four in flight.

## Structure

`SessionServer` had 69 methods and 38 members. It now only dispatches packets to `ConnectionTable`, `LoginAdmission` and
`SessionTable`, which have their own state.

The estimate was that the gateway would shrink. It grew by 365 lines, of which 167 are neither comments, includes, braces nor blank. The deleted
estimates were about as long as numbered logins, conflicts and the delayed Login Accepted, and the split added declarations and
constructors. Most of what remains serves rules that stay: the cancels of a client that has left, the day's start, and the throttle.

## Measurements

Profile `small` on 4 CPUs of a host with a load average of 45 to 80, so single runs vary widely. The versions ran alternately.

| Measurement | 0.3.1 | Conditional logins |
|---|---|---|
| Login Accepted, `replicated`; median of 300 logins, µs | 742, 793, 827 | 893, 1,083, 1,022 |
| End marker | 1,201, 1,265, 1,213 | 1,172, 1,280, 1,259 |
| Login Accepted, `fsync` | 735, 729, 755 | 1,786, 1,391, 1,420 |
| End marker | 2,188, 1,872, 2,130 | 2,606, 1,858, 1,917 |
| `login-storm`, 10,000 accounts, 20,000 orders/s; recovery, ms | 160, 201, 160, 187 | 146, 229, 201, 178 |
| `login-storm`, 40,000 accounts, 50,000 orders/s; ten runs, sorted | 749, 780, 876, 913, 961, 1,096, 1,112, 1,181, 1,431, **19,701** | 748, 820, 859, 872, 907, 929, 1,063, **2,807**, **4,380**, **35,435** |

On an idle 32-core machine, `login-storm` in `pinned` at 3M orders/s recovered in 1,037, 354, 483, 1,007 and 220 ms with 0.3.1, and in
621, 267, 522, 488 and 240 ms with f677a83, alternately, without a violation or a refusal.

Login Accepted now waits for a commit, but an account is ready no later. No run with 10,000 accounts had a violation or a refusal.

The long runs are failover storms: clients leave a starved gateway after 300 ms of silence, and their logins starve the other. The
longest had 3,390 and 5,284 logins instead of 320. Both versions have them. Earlier series gave 18 s, 33 s and 37 s with
conditional logins, against at most 7 s, so a higher probability is not excluded.

A wrong guess: that the 33 s came from the libraries' `login_timeout`, which now covered the grants. A numbered login therefore gets
heartbeats while its grants are pending, and they extend that timeout. A storm without them had 54 such failovers, and six runs with them had none.
But the same storm had 5,630 failovers after silence, so the heartbeats remove only a small part of the cause.
