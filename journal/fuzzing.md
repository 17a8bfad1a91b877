# Fuzzing and sanitizers

Most parsers sit behind a checksum, a tag or a login, which random bytes never pass. So each target repairs the
checksum, signs the packet or logs in, and seeds come from the production encoders instead of stored files.

A fresh cluster for each input would be too slow. The datagram targets record what one node receives in a
cluster, and replay mutations of it to that node alone. The gateway session needs live peers, so 500 inputs share a
cluster, each with its own account.

A node that sends authentic nonsense is outside the failure model, and its peers stop on an assertion. Reporting
each of those would hide memory errors, so behind a tag or checksum an assertion only ends the input.

## Findings

| Target | Fault | Fix |
|---|---|---|
| `client_reports` | A restated order with UserRefNum 0 dereferenced a null pointer | A protocol error |
| `engine_checkpoint`, `sequencer_checkpoint` | A payload shorter than its header gave a span of nearly 2^64 bytes | Read the header first |
| `account_service_datagrams` | A transferred ledger with over 32 restrictions indexed past its array | Assertion |
| `engine_backup_datagrams` | A replicated command with an invalid peer indexed past the channel table | Assertion, also for checkpoints |

In a run of 60 s on a busy machine, the packet and text targets took 26,000 to 820,000 inputs, but `gateway_session`
only 694, `history` 869 and the leaders' datagram targets about 2,000. A further 2,900, 5,000 and about 12,000 each
found nothing. Those targets need much longer runs.

## Sanitizers

The fuzz targets ran under ASan and UBSan. `scripts/check-sanitizers` has not had a complete run: its builds were
stopped to keep the machine free for measurements. There is no TSan result.
