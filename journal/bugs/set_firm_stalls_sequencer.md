# set_firm_stalls_sequencer: `account set-firm` on chained logins stopped the market for 30 s

Status: fixed

Found by: a model tester.

Symptom: With 10,000 logins of two neighboring accounts each, every order got `stream_gap` until the command ended.

Cause: `list_linked_accounts` read all logins again for each link of the chain.

Fix: It indexes the bindings once, and visits each login once. The result is the same, so logs replay unchanged.

Test: `test_set_firm_follows_a_long_chain_of_logins`. The reported command now takes 0.1 s.

Cost: None.
