# core-1: `account show` took `reserved` from an engine replica that had lost its leader

Status: fixed

Found by: a model tester.

Symptom: After a trade and a kill, `reserved` was negative and `available` too high.

Cause: A replica answered exposure requests while it believed that it was the responder, which it does until
it applies its replacement.

Fix: Every serving replica answers with its applied index, and the leader adds the end of its log. The admin
node accepts rows only from a replica that has applied that much. A first attempt that required recent contact
with the leader left the window of `leader_timeout` open.

Test: `test_reserved_amount_never_comes_from_a_lagging_engine_replica`; 22a83c2 showed the old amount.

Cost: The exposure reply is 16 bytes longer, and three replicas answer the first page instead of one.
