# firm_drop_copy_stops_with_other_shard: A firm's drop copy stopped while another shard's account services were down

Status: fixed for a running session on a stream that is not busy

Found by: a model tester.

Symptom: The session stayed up, and got no report.

Cause: Each page with a new stream sequence copied the ledgers of every shard, to list the firm's accounts.

Fix: `FirmDirectory` follows the stream between two pages.

Test: `test_drop_copy_continues_while_another_shards_account_services_are_down`, whose case with a later logon is an expected failure.

Cost: A logon, a change of the firm's accounts, and a gap of over 8,192 events between two pages still need every shard.
