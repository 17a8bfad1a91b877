# tests-under-stalls: tests failed if a process stalled

Status: fixed, except for the two tests named last. The product was right.

Found by: runs of all cluster tests with random stalls of up to 400 ms in every node, and a model that read the tests.

Symptom: `test_racing_logins_spend_the_balance_once` failed on the documented close of a delayed login, and
`test_trading_day` on the second audit row of a kill that was also sent to the other admin node. The test of an added
engine signaled processes that had already stopped.

Cause: Each assumed that the host is fast.

Fix: The first checks a delayed round too, and still needs 30 other rounds. The second sends the kill to one node. The
third signals only running nodes. Nine more tests, in which only reading found a race, now wait for their condition.

`test_order_that_waits_in_the_socket_does_not_enter_the_next_day` sent one message without its client's clock offset,
which looked like a step back. With 50 ms after that message it failed, and it passes now that the offset is constant.

Three tests failed if a gateway stalled for longer than a client's `silence_timeout` of 300 ms, because their clients
then failed over. `test_builtin_workload_has_the_documented_mix` now sets heartbeats of 500 ms, which gives the load a
[timeout of 1.5 s](bench-slow-heartbeats.md). The same change to `test_stress_is_checked_and_reported_apart_from_bystanders`,
and a repeated move in `test_session_ends_when_only_its_account_of_the_login_moves`, were undone: a model tester showed
that both made the tests looser. Those two pass with stalls of up to 250 ms.

Test: The same.

Cost: None.
