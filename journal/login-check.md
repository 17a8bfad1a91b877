# An independent check of the logins of 0.4.0

A model tester that wrote none of the login protocol recorded what real clients sent and received on loopback clusters, and
checked the records against the manual. The host was overloaded, so nothing here measures speed.

## Promises and checks

| Promise | Check |
|---|---|
| The five guarantees; end markers; resends; cancel on disconnect | An outside audit of raw clients, half of them with numbered logins, and `scripts/audit` |
| A library delivers each execution once | Its match numbers equal the trade export's |
| A resolution is true, and a rejected order is never live | Each order had a unique price, which identified it in every client's reports and in the export |
| A cancel reaches no other client's order; a successful `log_out` confirms every cancel | Each Canceled `U` has a request; no later session restates a confirmed order |
| A failover takes no account; a lower number loses; PRIOR_EPOCH shows another client | The grants on the wire, at a proxy |
| A library without a competitor never stops; one of 0.4.0 resolves nothing as Unknown | Logins with a single client |

## Runs

| Run | Load | Faults | Violations |
|---|---|---|---|
| Competing clients, 15 runs: both libraries of 0.4.0 and of 0.3.1, and raw clients. Two runs used rings, and two upgraded the cluster from 0.3.1 | 285,000 requests; 5,600 logins through the proxy | 317 of nodes; 4,629 of connections (late login, late close, reset, silence); 59 day rolls; 194 account kills | None |
| Outside audit, 10 runs | 361,000 orders; 6,641 end markers | 176 | None |
| `scripts/audit`, 2 runs | | Each fault once | None |
| A plain client of a busy account, 3 runs. It canceled, replaced and modified orders during the replay | Over 800,000 executions, of which over 115,000 were live before the marker | | None: its book equaled the next restatement |
| 44 malformed or unusual logins; 200 simultaneous logins of one account; pairs of simultaneous logins of 256 accounts | | | None |

With a Python library that always sent `T` and number 1, the first check failed, as it should.
The checks needed three corrections: the new cancel reason `D`; a pending Modify that a library resends as a partial Cancel;
and the late takeover below. The libraries of 0.3.1 can resolve an order as Unknown without another client, as they always could.

## Finds

- [reconnect-after-generation](bugs/reconnect-after-generation.md), found by reading the code. It is fixed. The simulator's login
  checker now permits Login Accepted without a decision on an account that the client has excluded.
- A takeover that its client has abandoned still takes an account if the network delays both the login and its close, and
  another client logs in meanwhile. The sequencer keeps only an account's last login, so it has forgotten the higher number. That
  happened for 23 grants. The other client stops, and no answer is wrong. A record for each run would have no bound, so the manual
  states the limit.
- The manual promised faster heartbeats for any client token. Only the debug packet has that effect; a run does not.

## Earlier reproductions

Of 93 scripts for OUCH and library bugs, 88 passed.

| Script | Cause |
|---|---|
| `k21_large_login_stalls_others` | [K21](bugs/K21.md), which is open. 0.3.1 fails alike |
| `k11_approval_during_undetected_loss` | [K11](bugs/K11.md), an inherent limit |
| `k26_abandoned_login_takes_account` | It sets the removed `abandoned_login_timeout`, and passes without it. `test_abandoned_login_does_not_end_a_later_session` replaces it |
| `long_replay_login` | Its time limit. In two alternating pairs of runs, both versions failed and then both passed |
| `account_at_limit` | Its latency limit. Both versions passed both alternating runs |

Not run: partitions by a packet filter (the nodes' fault rules cut links instead), and the script of [failover-storm](bugs/failover-storm.md).
