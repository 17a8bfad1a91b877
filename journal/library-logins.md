# Numbered logins in the client libraries

## Problem

A library could not tell who had its account. It guessed: each login that it had abandoned in the last 30 s permitted one
new session after End of Session, and a failover named the accounts whose move had been reported. Seven recorded bugs
remained. A failover took an account from another client (initiators-4), and pending cancels, filters and side changes
reached that client's orders (sides-1, sides-4, sides-6, references-1).

## Decision

Each client object has a random run, and numbers its logins. The sequencer refuses a lower number of the same run, and a
reconnect after another run. Each grant has the prior epoch, so the client knows whether another client has intervened
before it reads the first restated order. [docs/clients.md](../clients/README.md#other-clients) has the rules.

These questions were settled by reasoning and tests; the alternatives were not built.

| Question | Choice | Alternative, and why not |
|---|---|---|
| A resumed session is older than an abandoned login, whose late grant ends it. The model has no resumes, and missed this | The loss of such a session starts one more reconnect. It cannot take another client's account, so it needs no count or timeout | Never resume after a numbered login: in a sequencer outage, only the old session can cancel. Reconnect after every End of Session: a stop would wait for the sequencer |
| How long does the client remember another client? | Until a recovery completes; each order has a flag | Only for one grant: the grant after an interrupted recovery shows no other client, and the cancel would reach the wrong order |
| When does a drop fail `log_out`? | For a filter, always. For a cancel or side change, only if the restatement shows an order that it would have changed | At every grant after another client: a lost order that is certainly not live would fail it. Never for a side change: `log_out` would confirm a Modify without effect |
| Is an unanswered order Unknown if its id is restated? | Only if the terms are also equal | Always: other terms prove that it is another order |
| Does a filter survive a stop before its grant? | Not if another client has had the account | Keep it: a `cancel_orders` from before a failed `log_out` would select the next day's orders |
| What makes an execution ambiguous? | Another client, by the grant | Any unexplained epoch, as before: a kill, a withdrawal or an abandoned login made orders Unknown |
| Which field has the run? | The session name, in base 36. Two clients then share one with a probability of 1e-14 | The sequence number, which would hold 64 bits. That was built first: Wireshark reports a value above 2^31 as malformed |
| A gateway of 0.3.1 takes a numbered login for a resume, and rejects it | Try the other gateways, then stop and name the cause | Fall back to a plain login: the failover would silently take accounts again |

The libraries no longer send `+report_waits`: its heartbeats only decided whether an abandoned login counted.

A wrong guess: that an account without a fence gets no Accepted, so that the new session which one caused served only the
killed accounts of old gateways. A fence reply can follow the marker of a moved account. Without that branch, the
simulator showed its restated orders as acks in 6 of 3,000 seeds. The libraries now discard them.

## Tests

`tests/cluster/test_client_takeover.py` runs each scenario with both libraries against real nodes, through one line
protocol. Before, only the Python library met another client in a cluster test.
