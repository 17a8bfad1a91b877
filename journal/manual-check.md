# The manual against the program

Model testers listed 28 places where two pages of 0.4.0 disagreed, 35 warnings that might stand in for a safe default, and the errors that a first
user met. Each was compared with the pages of 0.4.1. *Run* means that the case was also run on its programs, by hand or by a cluster test; the other
verdicts come from reading. The check changed no promise of the guarantees.

## Contradictions

| Item | Verdict |
|---|---|
| The goal of 20 µs against measured p99s | The pages agree now. [Open](bugs/K34.md) |
| An order that a restatement omits is never live, or only if it followed Login Accepted | The protocol page names the condition. A delayed login with its order looks like a new one |
| A failover never takes another client's account, or can in a new generation | [Fixed](bugs/reconnect-after-generation.md). The client page names the inherent case, a restore that loses the takeover |
| A mass cancel is atomic, but a library sends single cancels while an account is not ready | The guarantee is of the Mass Cancel message, which could select another client's orders there. The client page says so |
| Cancels are repeated until they take effect, or dropped after another client's login | The client page has the exception, and that `log_out` then fails. Run |
| A recovery is Complete although a restore voided executions | [Fixed](bugs/voided_execution_is_reported_complete.md). Run |
| A FIX order never enters a later day, or can after a clock step | [Fixed for the client's clock, open for the sequencer's](bugs/fix-resend-clock-step.md) |
| FIX delivers every report, but not a corrupt one or an unbound account's | Consistent: the first has lost its state, which it reports, and the second is no longer the login's. Run |
| Every rejected replace uses its ClOrdID, or only one of an open order | The FIX page has the narrower rule; a closed order cannot be replaced by the repeat either |
| Cancel on disconnect spares an account that a later login took, or not at an engine that it has not fenced | The protocol page has the stronger rule |
| No login completes while an engine is down, or one with an engine set does | The session reference was wrong. Run |
| A request that is unread at the open is rejected, or its session closed | The protocol page has both; neither enters the new day |
| The feed's ports are fixed, or replaced if taken | `feed_port` fixes them. The page says so |
| A full order record takes no more, or deletes its oldest files | Fixed: it moves them to the archive. Run |
| No action applies twice, but a kill can | The page names the exception. The table's [capacity](bugs/request-id-capacity.md) is its cause |
| No action undoes a later one, but a kill can | The page names the exception: a kill is never refused |
| A 5xx is an unknown outcome, but the standby "refuses with 503" | The sites page gives exit code 2, and says to repeat the id |
| A kill's audit row is as durable as the kill, or only 65,536 rows are | [Open](bugs/audit_row_beyond_capacity.md) |
| `password_key` needs a full stop, or changes while the cluster runs | It changes live; both pages say so. Run |
| Data opens whole after an upgrade, or may need `kestrel migrate` | Only logs from before 0.1.0, on several hosts, need it. The node names the command |
| A leader without CPU time hands over within a second, or after 2 s | The runbook's figure was wrong; the replication reference has the times |
| A site's loss costs `leader_timeout`, or up to 2.6 s | The sites page links to the measured delay, now 0.4 s |
| Move a data directory aside only where the runbook says, but other pages say so too | The runbook says "the manual" |
| Every transfer can be retried in a new generation, but an id can be unfound | The runbook names the command's warning. No source has that id |
| Older libraries keep working, but a break closes their session | Consistent: they reconnect, and the changelog has the upgrade step |
| Large accounts and disk stalls stop no orders, against 30 and 43 ms | The performance page marks the misses. [Open](bugs/K21.md) |
| `pinned` has 11 gateways and 3 engines, or 8 and 6 | It depends on `--client-transport`; the page says so. Run |
| Undated ids last forever and `net` is always offered, but the changelog has exceptions | Both concern clusters from 0.1.0, and are their upgrade steps |

## Warnings

| Warning | Verdict |
|---|---|
| A restore revives tokens and secrets; an upgraded cluster's request ids reveal secrets; a leaked `admin_token` lasts | Restored credentials are held and the token is new. Only the first token gets a repeat's secret. The runbook has the quick replacement. Run |
| Unknown CSV columns only warn | One that could be a limit is refused, and now [a setting that `init` cannot apply](bugs/init_ignores_import_columns.md). Run |
| `http_port` and node traffic are unencrypted | A stated limit. `console` now [prints the TLS address](bugs/console_address_ignores_tls_port.md). Run |
| `init` creates test logins; `bench --config` sends real orders | The passwords are random, the page says how to start empty, and real accounts need `--yes`. Run |
| While a site is down, reboot no other replica | A clean reboot [works now](bugs/survivor_reboot_blocks_group.md) |
| Restart every node after `add-engine`; take day numbers from a calendar | `day start` refuses otherwise, for every node that it can ask |
| `replicated` loses acks on two power losses; markers need a system user and room; unblocking trusts the operator; fence the old site; a promotion loses orders; pass `--generation` if one ran elsewhere; a backup voids later generations | Limits of the failure model, which the guarantees or the runbook state |
| Never delete data or markers; check the record between moves; test backups in isolation; repeat lost actions before gateways start; pay out only after exit code 0; remove no account service; draining applies cancel on disconnect | Steps of a procedure, kept |
| Activation is automatic; the upgrade to 0.4.0 is one-way and has no order record; `net` needs a newer generation | Upgrade steps, kept |
| A firm without a limit lets its operators raise balances | Kept: the venue grants that role, and chooses the limit |
| HTTP clients need `issue_time`; trades can follow an action's `sequence`; an export omits some settings; read large numbers as text | Contracts of the API, kept |
| The journal and the logs are unlimited; heartbeats must be below the libraries' timeout | The defaults lose nothing, and an alert covers the disk |

## A first user's errors

| Error | Verdict |
|---|---|
| No FIX News after a restore; a listing's reference price was discarded; the daily jobs could not be repeated; a company named 3M, and one error a run, in an import | Fixed before this check. Run |
| A halted instrument stays in its call; testing a backup needs loopback hosts | The pages were corrected before this check |
| An instrument that is added during a call trades at once | [Open](bugs/listing_skips_market_call.md). Run |
| A small venue's archive repeats its open segment | [Open](bugs/archive_repeats_open_segment.md). Run |
| `init --accounts` ignored firms and modes; `console` ignored TLS; [the drop copy logged others' rejects](bugs/drop_copy_logs_copied_rejects.md); [the package's links were broken](bugs/packaged_manual_has_broken_links.md) | Fixed in the program. Run |
| A restore left the archive behind, named no voided trades, and did not say where the lost actions are; the day of a restore needs `--allow-gaps`; a backup may lack `credentials.csv` | The runbook and the order page have these steps. Run. A restore cannot list trades that no disk has |
| Replacing a host omitted TLS files and other addresses; `/var/tmp` has generation records; no order of a first set-up, or unit for a drop copy | The pages have them |
| Day numbers, the values of `side` and `liquidity`, a gross account's `sell_exposure`, `--account-id`, and the adapter's log were not described | The pages have them. Run |

## Length

The manual had grown by about 1,000 words since 0.4.0, and the references by 2,400. Both are shorter than 0.4.0's again. Facts that two pages gave now stand on one,
and thresholds that no user acts on stay in the code. [Earlier runs](earlier-figures.md) and [the formats' reserves](format-reserves.md) moved to the journal.
