# position-later-cancel: a later Cancel admits a held order under a position limit

Status: fixed

Found by: a model tester.

Symptom: An order that exceeds a position limit is accepted if it is held, and a later Cancel or Mass Cancel removes another order of its side.

Cause: The reduction went ahead of the held order, and `PositionCheck` counted its release at once.

Fix: The reduction waits for the held requests that share its position limit. See [positions](../positions.md#request-order).

Test: `PositionLimitOrderTest` in tests/unit/gateway/request_order_test.cpp.
