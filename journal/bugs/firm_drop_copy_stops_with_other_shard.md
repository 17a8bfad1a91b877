# firm_drop_copy_stops_with_other_shard: A firm's drop copy stopped while another shard's account services were down

Status: fixed

Found by: a model tester.

Symptom: The session stayed up, and got no report.

Cause: Each page with a new stream sequence copied the ledgers of every shard, to list the firm's accounts.

Fix: `FirmDirectory` follows the stream between two pages. If a copy fails, it reads the stream over any distance, from the genesis if necessary, because the sequencer has all of it. If the journal is trimmed, it starts from the sequencer's stored copy of the ledgers.

Test: `test_drop_copy_continues_while_another_shards_account_services_are_down` and `test_drop_copy_needs_no_other_shard_after_the_journal_is_trimmed`.

Cost: During such an outage, the admin node reads the whole stream, and a copy that fails delays a page by 3 s every 30 s.
