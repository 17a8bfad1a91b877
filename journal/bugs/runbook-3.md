# runbook-3: an applied kill or deposit exited with 1

Status: fixed.

Found by: a model tester.

Symptom: during a change of `admin_token`, an action was slow at one admin node, and the other refused the token. The
command exited with 1 although the action applied, so a rerun deposited twice. The console showed "refused".

Cause: both clients took any status below 500 as the outcome. A refusal without a `code` comes from one node's HTTP
server or a proxy, and says nothing about other attempts. The console allowed for earlier retries, but not for a
concurrent attempt.

Fix: such a refusal is final only if every other attempt was refused likewise or, in a command, never connected.
Otherwise the other nodes' attempts continue, and without their answer the outcome is unknown. The benchmark shares the
commands' client. The audit's client uses one token for a whole run.

Test: `HttpClientTest.LocalRefusal*`, `test_token_refusal_of_a_later_attempt_leaves_the_outcome_unknown`, and
`test_token_refusal_of_another_node_does_not_end_a_pending_kill`.

Cost: with a wrong token and a hung admin node, an action exits with 2 after its timeout instead of with 1. A browser
cannot tell whether it connected, so the console also says "outcome unknown" if the other node is down.
