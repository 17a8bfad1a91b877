# rolls-1: the FIX adapter rejected every order on a cluster of 85189ac

Status: not a bug. 85189ac was never released, and an upgrade starts the cluster before the adapters.

Found by: a model tester of the fix of [closes-2](closes-2.md).

Symptom: Every order got `unsupported_option`.

Cause: The adapter takes PriorEpoch as proof that Enter Order accepts TradingDay. That build has only the first.

Fix: None. A cluster of 0.2.0 works. With one of 22a83c2, Order Status gets `unavailable`, as it does with the adapter of
0.2.0; that cause was not found.

Test: None.

Cost: None.
