# backup_confirms_stale_balance: A gateway that heard only a slow backup refused orders that a confirmed import covered

Status: fixed

Found by: two model testers.

Symptom: For up to 4.8 s after an import had returned, such orders got `insufficient_balance`.

Cause: A backup's lag excludes the time of a long command, so it confirmed the stream's end however far behind the others it was. A first fix of [import_blocks_kill](import_blocks_kill.md), which
omitted the command's events from that end, widened this.

Fix: A backup confirms no end to a gateway until it has finished the command, and the entries that were committed meanwhile. Waiting for the leader's report instead would miss a confirmation by the other backup.

Test: `CurrencyTest.BackupInALongCommandConfirmsNoEnd`.

Cost: A gateway that cannot hear the leader holds its orders during an import.
