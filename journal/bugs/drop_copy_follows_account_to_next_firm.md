# drop_copy_follows_account_to_next_firm: A moved account's earlier orders and trades went to its new firm

Status: fixed

Found by: a model tester.

Symptom: While both firms' clients were away, an account traded and moved. The old firm got neither the reports nor
News. The new firm got them, and its operators could read them with `orders export`, `orders rejects`, `trades export` and `account history`.

Cause: Each query selected the firm's current accounts, and nothing ordered a move against an engine's log.

Fix: An event belongs to the firm that its account had when it was made; see [firm history](../firm-history.md). Before the activation of rule version 4, a
move still takes the events along, and the old firm's drop copy gets News `history_unavailable`.

Test: `tests/cluster/test_firm_history.py`, which covers a late trade report, a restart, an added engine, new generations, a restore and the activation.

Cost: `account set-firm` of an account that has been logged in is a control: it waits for every engine, and orders in flight can get `stale_control`. Each such move
adds one reference event, and one for each engine, which are kept for good. The order path is unchanged.
