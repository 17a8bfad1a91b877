# Bugs

One file for each bug since commit 22a83c2: who found it, how it showed, its cause, its fix, its test and what the fix
cost. A duplicate is named in the file of the bug that it shares a cause with. Models found and fixed them.

## Open

- [absent_drop_copy](absent_drop_copy.md): after a whole day's absence, a drop copy waits for an engine that is down
- [activation_leaves_market_call](activation_leaves_market_call.md): after an activation within a halted, timed call, later listings start in a call
- [first-position-limit-reads-day](first-position-limit-reads-day.md): an account's first position limit stops it while its day is read
- [fix_replace_in_call](fix_replace_in_call.md): a FIX replace that keeps its priority does not let a resting sell take part in an auction
- [K34](K34.md): The target of 20 µs at p99 is missed
- [peak-1](peak-1.md): at peak load on a busy host, one crash turns into lasting refusals and elections
- [plain-overload](plain-overload.md): a plain client's cancel waits behind its own unread orders
- [request-id-capacity](request-id-capacity.md): After 4 million chosen request ids, every further one but a kill's is refused
- [slow-gateway](slow-gateway.md): a gateway that lacks CPU time keeps its sessions
- [superseded-in-doubt](superseded-in-doubt.md): An action gets `superseded` although no later one exists

## Partly fixed

- [bench-feed-loss](bench-feed-loss.md): the bench's subscriber missed live feed messages at 3M orders/s
- [add-engine-stops-nodes](add-engine-stops-nodes.md): A node that was not restarted after `add-engine` stops at the next `day start`
- [cancel-behind-replace](cancel-behind-replace.md): a Cancel waited behind a held request that names or crosses its order
- [corrupt_archive_omits_rows](corrupt_archive_omits_rows.md): A damaged archive's export omitted a trade break
- [crash_while_connected](crash_while_connected.md): a connected FIX client's pending cancel was not pursued after the adapter's crash
- [fix-accepted-order-not-live](fix-accepted-order-not-live.md): An order that was live is reported as Rejected if its answer is lost and it then closes unfilled
- [fix-resend-clock-step](fix-resend-clock-step.md): After a clock step, a resend whose original never arrived could enter the next day
- [fix-stop-drops-cancels](fix-stop-drops-cancels.md): stopping the FIX adapter dropped the cancels that it was pursuing
- [generation_on_activation_day_reopens](generation_on_activation_day_reopens.md): an instrument that traded only on earlier days gets a reopening call
- [holds-stall-a-session](holds-stall-a-session.md): one account's held orders stop the other accounts of its session
- [import_blocks_kill](import_blocks_kill.md): An import delayed kills and limits while trading continued
- [import_refuses_credit_reallocation](import_refuses_credit_reallocation.md): An updating import cannot move credit between accounts of a firm at its limit
- [K21](K21.md): one large account's login stalls other accounts at its engines
- [K22](K22.md): the stream stalls when background work falls behind
- [K33](K33.md): the fleet's faults, CPU contention and the login storm had not run at peak load
- [K38](K38.md): some paths have little or no test
- [move_drops_last_archive_of_old_host](move_drops_last_archive_of_old_host.md): `move` of a 0.4.0 host dropped the last copy of an earlier generation's archive
- [net_filled_saturates](net_filled_saturates.md): A net account's `filled` silently stops at 400,000,000,000,000
- [pinned_sequencer_fails_over_slowly](pinned_sequencer_fails_over_slowly.md): a healthy host took its own work for stalls, and failed over after 400 ms
- [reduction_of_closed_order](reduction_of_closed_order.md): FIX reported a canceled order as Replaced and Filled
- [renewal-needs-every-engine](renewal-needs-every-engine.md): a desk action stops an account at every engine while one engine is down
- [staggered_stop_needs_last_replica](staggered_stop_needs_last_replica.md): After a staggered stop, a group needed the replica that stopped last
- [stale-order-same-day](stale-order-same-day.md): A FIX order of the current day got `stale_order`
- [taken_feed_port_disables_feed](taken_feed_port_disables_feed.md): A replica whose `feed_port` was taken at its start was healthy without a feed
- [top_omits_disconnected_account](top_omits_disconnected_account.md): While an engine is down, `account top` omits an account that has no session

## Inherent limits

- [arrivals-4](arrivals-4.md): Login, Cancel and Logout lost the cancel if a later login had the account
- [audit_row_beyond_capacity](audit_row_beyond_capacity.md): a confirmed kill's audit row could be lost after 65,536 unsynced controls
- [break-exceeds-limit](break-exceeds-limit.md): A trade break can raise a net exposure above the balance
- [commands-4](commands-4.md): an import split an unquoted amount in a row that omitted its empty cells
- [drop_copy_misnames_moved_order](drop_copy_misnames_moved_order.md): The new firm's drop copy lacks the FIX ids of an order that rested during the move
- [initiators-8](initiators-8.md): the market open closes a busy session that was resumed long before
- [K9](K9.md): an order executed long after its 1 s deadline
- [K11](K11.md): a gateway approved orders while it lacked events
- [K16](K16.md): a kill could apply twice after its id had expired
- [K18](K18.md): Timestamps stand still after every clock of a group was ahead
- [K36](K36.md): An election waits for both remaining disks
- [monotonic-step](monotonic-step.md): a backup's clock jump expires the orders in flight when it later leads
- [operator-9](operator-9.md): a restore repeated the sequences and match numbers of an earlier generation
- [survivor_reboot_blocks_group](survivor_reboot_blocks_group.md): With one replica down, a reboot of a second blocked the group

## Only with data of an earlier release

- [archives-1](archives-1.md): after retention, a new generation listed no voided execution
- [fix-reused-username](fix-reused-username.md): another account's execution was reported as a Trade of a FIX order
- [replication-9](replication-9.md): A marker older than its data directory erased acked orders
- [stream-9](stream-9.md): after a new generation with retention, every cursor recovery gave HistoryUnavailable
- [tokens-4](tokens-4.md): after an upgrade from 22a83c2, a FIX order's own fill is unknown and resends are rejected
- [upgrades-11](upgrades-11.md): after the upgrade, the repeat of an applied import could exit with 1

## Fixed

- [abandoned-early-order](abandoned-early-order.md): the checker reported a logged order as lost
- [abandoned-takeover](abandoned-takeover.md): a delayed takeover that its client has abandoned takes the account from a later client
- [abandoned_open_file_fails_verification](abandoned_open_file_fails_verification.md): A sequencer replica kept an abandoned open journal file, and failed verification
- [aborting_entry_blocks_backup_and_new_generation](aborting_entry_blocks_backup_and_new_generation.md): An entry that crashed an engine also crashed `backup` and `new-generation`
- [account_list_mixes_sequences](account_list_mixes_sequences.md): `account list` showed one half of a credit move
- [account_services_load_stale_shard_checkpoint](account_services_load_stale_shard_checkpoint.md): Going from four account services to two and back stopped every account
- [account_services_never_reread_checkpoints](account_services_never_reread_checkpoints.md): After a transient read error at their start, both account services stayed `recovering`
- [account_show_mixes_engine_states](account_show_mixes_engine_states.md): `account show` reported an exposure that the account never had
- [account_show_reports_canceled_orders](account_show_reports_canceled_orders.md): `account show` counts an order after its confirmed cancel
- [action-across-generations](action-across-generations.md): an action that waits through a new generation undoes a later one
- [activation_drops_news_of_moved_account](activation_drops_news_of_moved_account.md): A drop copy that was away over the activation got no News of an earlier move
- [adapter-1](adapter-1.md): after a lost FIX state directory, a live order was rejected as stale and then entered again
- [adapter-2](adapter-2.md): the FIX adapter's own login made an execution `outcome_unknown`
- [adapter-3](adapter-3.md): the FIX adapter's query of its epoch was dropped, or sent during a day roll
- [added_engine_halted_after_restore](added_engine_halted_after_restore.md): An engine that is added after a restore is halted, or enforces removed rules
- [admin_url_scheme_aborts_drop_copy](admin_url_scheme_aborts_drop_copy.md): a mistyped scheme in `--admin-urls` aborted the drop copy
- [ancestors-1](ancestors-1.md): stopping the FIX adapter rejects a held, resent mass cancel
- [ancestors-2](ancestors-2.md): the FIX adapter does not pursue a held size reduction after a close
- [ancestors-3](ancestors-3.md): the runbook's order of lost actions can make a confirmed deposit fail
- [applied-repeat-is-refused](applied-repeat-is-refused.md): the repeat of an applied import or new password can exit with 1
- [applied_withdrawal_reported_as_refused](applied_withdrawal_reported_as_refused.md): An applied withdrawal exited with 1
- [archive_omits_file_after_read_error](archive_omits_file_after_read_error.md): `orders archive` omitted a file after a transient read error
- [archive_repeats_open_segment](archive_repeats_open_segment.md): a small venue's archive has the same entries many times
- [archived_export_after_added_engine](archived_export_after_added_engine.md): An engine that is added later makes every earlier archive unreadable
- [archived_export_after_instrument_move](archived_export_after_instrument_move.md): An archived day shows other executions after an instrument move and a new generation
- [archived_export_after_restore](archived_export_after_restore.md): After a restore, an archived day omits an engine and names another instrument
- [archived_export_of_another_cluster](archived_export_of_another_cluster.md): A shared archive shows another cluster's orders
- [archived_export_omits_late_break](archived_export_omits_late_break.md): An earlier generation's export omits a break that followed `orders archive`
- [archived_export_omits_start_of_day](archived_export_omits_start_of_day.md): The export of the day in which an earlier generation began is silently partial
- [archived_orders_leak_to_reused_account_id](archived_orders_leak_to_reused_account_id.md): After a restore, a firm's viewer exports another firm's archived orders
- [archives-2](archives-2.md): a Python client in a worker thread undid a change of a signal's action
- [archives-3](archives-3.md): a new generation dropped request ids beyond 8 million chosen ones
- [archives-4](archives-4.md): the runbook's reinstatement expired the ids of old lost actions
- [arrivals-1](arrivals-1.md): a login after a gateway's pause was dated at the pause's start and got End of Session
- [arrivals-2](arrivals-2.md): a library's immediate next login at a paused gateway stopped it
- [arrivals-3](arrivals-3.md): a forward step of the wall clock stopped a library that was failing over
- [arrivals-5](arrivals-5.md): orders for a superseded account of a plain login with several accounts got no reply
- [arrivals-6](arrivals-6.md): a client's own finished login gets its next one closed
- [arrivals-7](arrivals-7.md): both of two nearly simultaneous logins end
- [auction_breaks_delay_prices](auction_breaks_delay_prices.md): After breaks of an auction's matches, `market prices` timed out or kept a wholly broken auction
- [auction_execution_id_has_undocumented_suffix](auction_execution_id_has_undocumented_suffix.md): The manual lacked the suffixes of an auction's ExecIDs
- [auction_reopens_outside_published_collar](auction_reopens_outside_published_collar.md): A paused instrument reopened outside the collar that ITCH `J` had published
- [audit-record-not-copied](audit-record-not-copied.md): a promotion lost the audit records of confirmed actions
- [audit_filter_omits_engine_set_import](audit_filter_omits_engine_set_import.md): `audit list --account-id` omitted an import that changed only the engine set
- [audit_list_prints_raw_parameter_names](audit_list_prints_raw_parameter_names.md): any operator could add rows and terminal control sequences to `audit list`
- [backfill-omits-day-starts](backfill-omits-day-starts.md): after a promotion, the export of an earlier day got `not_retained`
- [backlogs-1](backlogs-1.md): an inexact SendingTime got a new day's first FIX orders rejected
- [backlogs-3](backlogs-3.md): a FIX order got `unavailable` while repeated reports were read slowly
- [backlogs-4](backlogs-4.md): FIX orders that waited in a tunnel entered the next day
- [backlogs-5](backlogs-5.md): a backup waited silently during a change of the admin token
- [backup_confirms_stale_balance](backup_confirms_stale_balance.md): A gateway that heard only a slow backup refused orders that a confirmed import covered
- [band-cancel-reason](band-cancel-reason.md): a cancel by a new price band had the reason of a balance reservation
- [bench-slow-heartbeats](bench-slow-heartbeats.md): the load's idle sessions failed over between two heartbeats
- [blocked-cancel-ends-holds-early](blocked-cancel-ends-holds-early.md): one waiting cancel rejects all of its account's held orders after 50 ms
- [bounded-time-overflow](bounded-time-overflow.md): a faulty replica's log time overflowed a later addition
- [break-before-first-join](break-before-first-join.md): a withdrawal ignores a break that a starting gateway skipped
- [break-before-sequence](break-before-sequence.md): a break gets `unknown_match` while its trade is on the way to the sequencer
- [break_after_restore_leaves_exposure](break_after_restore_leaves_exposure.md): A break after a restore leaves a false exposure in queries
- [break_cancels_net_orders_that_fit](break_cancels_net_orders_that_fit.md): A break cancels the orders of a net account that was never above its balance
- [break_cancels_orders_that_fit](break_cancels_orders_that_fit.md): A break cancels orders that are far below a position limit
- [break_changes_other_auction](break_changes_other_auction.md): A break of an earlier auction was subtracted from a later one
- [break_closes_killed_session](break_closes_killed_session.md): A trade break closed a killed account's session
- [break_closes_twice_killed_session](break_closes_twice_killed_session.md): A trade break closes the session of an account that was killed twice
- [break_erases_whole_auction](break_erases_whole_auction.md): Breaking an auction's last match erased the whole auction from prices, depth and the libraries' books
- [break_keeps_gross_firm_credit](break_keeps_gross_firm_credit.md): A trade break did not return a gross account's firm credit
- [break_limit_error_names_instruments](break_limit_error_names_instruments.md): The limit of trade breaks was reported as that of instruments
- [break_of_earlier_day_after_migration](break_of_earlier_day_after_migration.md): After the upgrade from 0.1.0, `trades break` voids a match of an earlier day
- [broken_trade_sets_later_prices](broken_trade_sets_later_prices.md): A broken trade sets the reopening price, the official close and the next day's band
- [brokers-1](brokers-1.md): a FIX login with cancel on disconnect kept its orders after a fast Logon
- [brokers-2](brokers-2.md): the FIX adapter discarded its unwritten reports at a close, and a reset lost them
- [brokers-3](brokers-3.md): the offset of a FIX client's clock decided the day of a resent order
- [busy-plain-login](busy-plain-login.md): a busy account's plain client could never complete a login
- [call_with_many_levels_causes_elections](call_with_many_levels_causes_elections.md): A call with millions of prices caused elections without a fault
- [cancel-label-after-failover](cancel-label-after-failover.md): the drop copy misses the ClOrdID of a cancel or reduction that a gateway failover repeats
- [cancel_label_with_mass_cancel](cancel_label_with_mass_cancel.md): the drop copy lacked a cancel's ClOrdID if a mass cancel followed it during a recovery
- [canceled_replace](canceled_replace.md): The early refusal of a canceled Replace left its original open
- [central-check-relay](central-check-relay.md): a test of the central check failed if its fault rules were set slowly
- [certificate_of_other_host_is_accepted](certificate_of_other_host_is_accepted.md): a command sent its token to a server whose certificate is for another host
- [changed-auction](changed-auction.md): an order for the open executed in the closing auction
- [checker-earlier-engine-set](checker-earlier-engine-set.md): `kestrel bench --config` reports a P2 violation for an account whose engine set precedes the checked stream
- [checker-ignores-limits](checker-ignores-limits.md): the history checker passed orders that broke a limit
- [checker-lag](checker-lag.md): the bench's checker made 60 s runs at peak load refuse millions of orders
- [checkpoint-stream-gap](checkpoint-stream-gap.md): each checkpoint of the sequencer interrupted the trade stream
- [checkpoint_copies_reference_events_at_once](checkpoint_copies_reference_events_at_once.md): after large imports, each checkpoint stalled all sequencer replicas
- [cli-1](cli-1.md): `new-generation` ignored a mistyped engine or admin source
- [clients-1](clients-1.md): the C++ client dropped a cancel that was submitted in a recovery callback
- [clients-10](clients-10.md): a resent Replace got a Canceled for shares that had executed
- [clients-11](clients-11.md): a resume within the window was refused once other sessions had been busy
- [clients-12](clients-12.md): a plain client's resends grew a gateway's memory without bound
- [clients-13](clients-13.md): cancels that were sent during a login were dropped if the connection then closed
- [clients-2](clients-2.md): cancels that preceded a logout were discarded
- [clients-3](clients-3.md): the automatic return left a working session for a gateway where no login could complete
- [clients-7](clients-7.md): a C++ cursor that was stored in `on_executed` repeated executions after a new generation
- [clients-8](clients-8.md): after an interrupted restatement, a resolution counted executions twice
- [clients-9](clients-9.md): a client that did not read made a gateway allocate gigabytes
- [clock-offset-overflow](clock-offset-overflow.md): SendingTimes a century apart overflowed the FIX adapter's clock offset
- [clock_query_stops_trading_during_import](clock_query_stops_trading_during_import.md): during a large import, any operator's `action time` stops all trading
- [closed-day-hole](closed-day-hole.md): a new generation dropped executions of a day that 0.1.0 had closed, without the flag
- [closed_snapshot_connections_stay_counted](closed_snapshot_connections_stay_counted.md): A replica kept a snapshot connection for 60 s after its subscriber had closed it
- [closes-1](closes-1.md): a pause that has ended closes a session at its first order for a bound account
- [closes-2](closes-2.md): a FIX backlog crossed a day roll if the adapter and its gateway paused together
- [closes-3](closes-3.md): a former leader's log fails a stopped cluster's backup
- [closes-4](closes-4.md): a half-close before Login Accepted lets the next login drop a cancel
- [closing_band_overrides_confirmed_band](closing_band_overrides_confirmed_band.md): The closing band replaced a band that the desk had set during the closing auction
- [closing_price_outside_band](closing_price_outside_band.md): The official closing price could be outside the band
- [commands-1](commands-1.md): the list of voided executions omitted some that the log had
- [commands-2](commands-2.md): `cluster move` abandoned the only intact copy of an audit line
- [commands-3](commands-3.md): an empty `--reason=` consumed the next option, so a deposit applied twice
- [commands-5](commands-5.md): a backup took empty mount points for the admin nodes' record
- [commands-6](commands-6.md): `--generation 255` left no generation for a backup or restore
- [commands-7](commands-7.md): a backup omitted executions that the engines had yet to deliver
- [commands-8](commands-8.md): a backup under load could have a gap in its trade journal
- [company_name_refuses_import](company_name_refuses_import.md): the company name 3M refused a whole instrument file
- [conditional-login-ignores-login-during-kill](conditional-login-ignores-login-during-kill.md): `IFEPOCH` succeeds although a session intervened
- [connectors-1](connectors-1.md): after a restore or a new generation, a kept fill got no FIX Trade
- [connectors-11](connectors-11.md): a resume resent a Modify before an earlier Mass Cancel
- [connectors-12](connectors-12.md): messages behind a sequence gap crashed the FIX adapter, exhausted its memory or bypassed its holds
- [connectors-14](connectors-14.md): a resume that closed the older connection skipped cancel on disconnect
- [connectors-15](connectors-15.md): an order after a late FIX Logon got `unavailable` at once
- [connectors-3](connectors-3.md): a confirmed FIX mass cancel missed the orders that a recovery had yet to import
- [connectors-4](connectors-4.md): a FIX cancel before a Logout or a close was lost
- [connectors-7](connectors-7.md): a resume dropped the last Modify
- [connectors-8](connectors-8.md): one invalid order id blocked all later orders
- [console-1](console-1.md): after a withdrawal, an account with resting orders showed 0 open orders
- [console-2](console-2.md): "End day 2" ended day 3, and reported that it had ended day 2
- [console-3](console-3.md): pending kills stalled further kills, and the overview said that no account was killed
- [console-4](console-4.md): a refusal was not shown after a change of account
- [console-5](console-5.md): an old confirmation contradicted the current state
- [console-6](console-6.md): frozen figures looked live
- [console-7](console-7.md): audit rows were misdated or missing
- [console-8](console-8.md): smaller faults of the console
- [console-details](console-details.md): five small faults of the console
- [console-retries](console-retries.md): the console sent withdrawals that nobody had confirmed, and listed actions out of order
- [console_action_changes_token](console_action_changes_token.md): the console sent a pending action again under the next operator's token
- [console_address_ignores_tls_port](console_address_ignores_tls_port.md): `kestrel console` gave a plain HTTP address although TLS was set up
- [console_audit_panel_breaks_on_argument](console_audit_panel_breaks_on_argument.md): one refused request blanked the console's audit panel
- [console_changes_what_was_not_meant](console_changes_what_was_not_meant.md): an operator could change what they did not mean to
- [console_shows_previous_operator](console_shows_previous_operator.md): the next operator of a tab saw the previous one's data
- [console_sign_out_at_other_node](console_sign_out_at_other_node.md): Sign out left the tab signed in at the other admin node
- [console_states_what_is_not_true](console_states_what_is_not_true.md): the console stated what was not true
- [core-1](core-1.md): `account show` took `reserved` from an engine replica that had lost its leader
- [core-2](core-2.md): reports of yesterday's order followed System Event `S`
- [core-3](core-3.md): orders sent on System Event `S` got `market_closed`
- [core-4](core-4.md): one account service that had lost the stream blocked logins, although the other was current
- [core-5](core-5.md): a slow link from the sequencer's leader stopped a gateway, although a dead link did not
- [core-6](core-6.md): A gateway closed every session when a group stopped committing
- [corrupt_audit_line_blocks_promotion](corrupt_audit_line_blocks_promotion.md): One corrupt audit line makes every promotion fail, after it has barred the old site
- [covered-mass-cancel](covered-mass-cancel.md): a Mass Cancel behind one for another sell side waited out a gap or a login
- [cpp_client_lacks_documented_options](cpp_client_lacks_documented_options.md): the C++ `Client` could not set `reports_trading_status` or `max_output_delay`
- [cpp_subscriber_loses_moved_symbol](cpp_subscriber_loses_moved_symbol.md): A C++ subscriber had no book of a moved instrument while its previous engine was down
- [credit_move_without_request_id_applies_twice](credit_move_without_request_id_applies_twice.md): A credit move without a request id applied at each retry
- [cross_trade_has_foreign_match_number](cross_trade_has_foreign_match_number.md): The feed's Cross Trade had the match number of another instrument
- [cursor-after-trimmed-history](cursor-after-trimmed-history.md): a C++ cursor that was stored in `on_executed` repeated executions if history was unavailable
- [delayed_action_undoes_later_one](delayed_action_undoes_later_one.md): A delayed `instrument move` or `operator create` undid a later action
- [delayed_import_overwrites_later_creation](delayed_import_overwrites_later_creation.md): A retried import overwrote what a later import had created
- [delayed_market_uncross_ends_later_call](delayed_market_uncross_ends_later_call.md): A delayed `market uncross` ended an instrument's later call
- [delayed_set_firm_undoes_later_one](delayed_set_firm_undoes_later_one.md): A delayed `account set-firm` undid another account's later one
- [deleted_audit_lines_are_not_restored](deleted_audit_lines_are_not_restored.md): `audit list` silently omits an action whose lines were removed from that node's file
- [delist_during_mass_cancel_crashes_gateway](delist_during_mass_cancel_crashes_gateway.md): Delisting a symbol crashed a gateway that had a waiting Mass Cancel for it
- [delisted_symbol_reported_as_trading](delisted_symbol_reported_as_trading.md): After a failover, the libraries reported a delisted symbol as trading
- [departures-1](departures-1.md): an applied cancel waited for an unrelated engine
- [departures-2](departures-2.md): an expired login of a closed connection ended a live session
- [departures-4](departures-4.md): `IFEPOCH` was refused after its own session renewed the epoch
- [departures-5](departures-5.md): a leader change let a dead order go live
- [departures-6](departures-6.md): a closed connection's Logout gets the client's next login closed
- [departures-7](departures-7.md): a Restated query released the reject of a live order
- [desk-10](desk-10.md): with one engine down, kills queued and the accounts kept trading on the other engines
- [desk-11](desk-11.md): a session survived the disabling of its login
- [desk-12](desk-12.md): one action under a clock that was ahead made every later generated request id "expired"
- [desk-13](desk-13.md): `--config` was ignored if the environment named another cluster
- [desk-14](desk-14.md): `account balance --sequence` refused a day that was retained whole (also stream-4)
- [desk-15](desk-15.md): after a new generation, `account history` was silently incomplete and earlier balances were refused (also stream-12)
- [desk-16](desk-16.md): a broken link that stopped every login at a gateway was not reported
- [desk-17](desk-17.md): with three admin nodes, `audit list` was out of order
- [desk-18](desk-18.md): after an engine was added, the repeat of an applied `instrument add` or import was refused
- [desk-19](desk-19.md): a 2.4 MB upload occupied an admin node for minutes
- [desk-2](desk-2.md): a replaced password or a disabled login opened a session
- [desk-22](desk-22.md): retries during an engine outage disabled the kill switch on every admin node
- [desk-24](desk-24.md): queries and exports succeeded with stale state, or with no rows
- [desk-4](desk-4.md): an action that exited with 1 applied later, and its repeat got another outcome
- [desk-5](desk-5.md): an import silently dropped the data rows above the header
- [desk-6](desk-6.md): one CSV column was read with two meanings of the point
- [desk-7](desk-7.md): a limit column under another name was ignored if its cells had a unit
- [desk-8](desk-8.md): the only attempt of an applied action was audited as `duplicate`
- [disabled-login-message](disabled-login-message.md): a disabled login was told that another login had taken its accounts
- [disk_stall_leaves_permanent_feed_gap](disk_stall_leaves_permanent_feed_gap.md): A stalled read under load left a feed gap on every replica
- [down_after_crash_blocks_group](down_after_crash_blocks_group.md): With one site down, `down` and `up` after a crash blocked a group
- [down_discards_witness](down_discards_witness.md): `cluster down` after a clean stop blocked a group with one replica down
- [drains-1](drains-1.md): stopping the FIX adapter dropped the held cancel of a connected client
- [drains-2](drains-2.md): a refused gateway login hid another client's login from the FIX adapter
- [drop_copy_break_names_other_order](drop_copy_break_names_other_order.md): After a restore, the drop copy reported a break under another order
- [drop_copy_follows_account_to_next_firm](drop_copy_follows_account_to_next_firm.md): A moved account's earlier orders and trades went to its new firm
- [drop_copy_gives_order_another_clients_ids](drop_copy_gives_order_another_clients_ids.md): The drop copy gave an OUCH order the names of a FIX replace that was too late
- [drop_copy_logs_copied_rejects](drop_copy_logs_copied_rejects.md): a drop copy logged other logins' rejects as its own refusals
- [drop_copy_names_order_after_takeover](drop_copy_names_order_after_takeover.md): After a takeover on one gateway, an order got the previous session's label
- [drop_copy_reset](drop_copy_reset.md): A drop copy counted a late engine's trades of the previous day twice
- [drop_copy_reset_reopens_filled_order](drop_copy_reset_reopens_filled_order.md): A drop copy reset sent a Trade before its order's New
- [drop_copy_reset_repeats_without_mark](drop_copy_reset_repeats_without_mark.md): A drop copy reset repeated the current day without PossResend
- [drop_copy_skips_days_after_restore](drop_copy_skips_days_after_restore.md): After a restore, the drop copy skipped trades and kept voided ones without News
- [drop_copy_splits_replaced_ouch_order](drop_copy_splits_replaced_ouch_order.md): The drop copy changed the OrderID of an OUCH order that FIX replaced
- [drop_copy_stalls_with_one_disk](drop_copy_stalls_with_one_disk.md): One backup's stalled disk stopped the drop copy
- [drop_copy_stays_at_cut_off_admin](drop_copy_stays_at_cut_off_admin.md): The drop copy stayed at an admin node that could not reach an engine
- [drop_copy_stops_at_open_with_engine_down](drop_copy_stops_at_open_with_engine_down.md): An engine that was down at the open stopped the drop copy of every other engine
- [end_of_session_is_sent_once](end_of_session_is_sent_once.md): End of Session was one datagram
- [ended_day_export_changes](ended_day_export_changes.md): Two order exports of one closed day differ
- [engine_partition_closes_unrelated_sessions](engine_partition_closes_unrelated_sessions.md): The end of one engine's partition closed every session
- [exclusions-1](exclusions-1.md): a rejected Mass Cancel canceled another login's orders at a later `move_to_gateway`
- [exclusions-2](exclusions-2.md): `log_out` reported success while a Modify that reverted another was unapplied
- [exclusions-3](exclusions-3.md): a plain session's order for an excluded account without an owner got no reply
- [exclusions-4](exclusions-4.md): a closed login with over 4 KiB behind it lost its `+exclude_accounts`
- [exiting-node](exiting-node.md): `cluster up` failed directly after a SIGKILL
- [expired_order_reported_as_filled](expired_order_reported_as_filled.md): An order that expired during a failover was reported as Filled or Canceled
- [export_drops_cancel_on_disconnect](export_drops_cancel_on_disconnect.md): an export and import turned off a login's cancel on disconnect
- [export_drops_firm_kill](export_drops_firm_kill.md): an export and import lifted a firm's kill or suspension
- [export_replaces_symbolic_link](export_replaces_symbolic_link.md): `orders export --output LINK` replaced the link
- [export_through_void_sequence_succeeds](export_through_void_sequence_succeeds.md): A void sequence was accepted as an upper bound
- [failed_archive_is_audited_as_applied](failed_archive_is_audited_as_applied.md): A failed `orders archive` was audited as applied
- [failover-storm](failover-storm.md): failovers on starved CPUs feed on themselves
- [failover_of_busy_account_reads_journal](failover_of_busy_account_reads_journal.md): a gateway's crash cost 250 to 375 ms if it had one of the busiest accounts
- [feed-previous-session](feed-previous-session.md): a replica with a new disk does not serve the previous day's feed
- [feed_client_never_catches_up](feed_client_never_catches_up.md): a subscriber of a large, busy book repeated its snapshot without end
- [filtered_mass_cancels_stall_engine](filtered_mass_cancels_stall_engine.md): One account's filtered Mass Cancels stalled an engine, and another account's kill, for 20 s
- [finale-1](finale-1.md): a reset after a FIX adapter's crash lost reports that it had yet to write
- [firm-kill-pending](firm-kill-pending.md): a firm shows as `killed` while an engine still has its orders
- [firm_credit_torn_by_move_credit](firm_credit_torn_by_move_credit.md): `firm show` and `account export` reported credit that never existed
- [firm_deposit_applies_twice_after_new_generation](firm_deposit_applies_twice_after_new_generation.md): A firm's lost deposit applied twice in a new generation
- [firm_drop_copy_stops_with_other_shard](firm_drop_copy_stops_with_other_shard.md): A firm's drop copy stopped while another shard's account services were down
- [firm_export_cannot_resume_after_move](firm_export_cannot_resume_after_move.md): A firm's trade export could not resume after a move
- [firm_export_pages_use_old_members](firm_export_pages_use_old_members.md): A firm's trade export used an old list of accounts
- [firm_order_list_times_out](firm_order_list_times_out.md): `orders list --firm` timed out at 9 million open orders, even with `--limit`
- [firm_password_reset_gets_http_500](firm_password_reset_gets_http_500.md): After generation 0, a firm's password reset with a guessable request id got HTTP 500
- [firm_resumes_another_clusters_export](firm_resumes_another_clusters_export.md): A firm's operator resumed another cluster's trade export
- [first-election](first-election.md): A group that lost two disks could start again as a new one
- [first-entry-blocks-election](first-entry-blocks-election.md): a new group elected forever after its first leader lost power
- [first_call_restores_broken_price](first_call_restores_broken_price.md): The first call after the activation restores the price of a broken trade
- [fix-0](fix-0.md): one unauthenticated Logon aborted the FIX adapter
- [fix-1](fix-1.md): a FIX session of a login with several accounts continued after losing its account
- [fix-10](fix-10.md): a PossResend of an order that the FIX adapter had rejected was executed
- [fix-12](fix-12.md): a day roll turned queued FIX executions into `unknown_execution`
- [fix-13](fix-13.md): an overnight upgrade from 0.1.0 forgot the previous day's ClOrdIDs
- [fix-14](fix-14.md): one oversized FIX message, or a large resend, blocked a session for good
- [fix-15](fix-15.md): a stored FIX cancel waited for every engine, or canceled an order of the next day
- [fix-2](fix-2.md): another client's execution was reported as a trade of a FIX order
- [fix-4](fix-4.md): a killed account's FIX logon reported nothing, and a slow recovery described closed orders as open
- [fix-5](fix-5.md): after a lost state directory, a FIX initiator never learned of its open orders
- [fix-6](fix-6.md): a refused FIX Logon took the account
- [fix-7](fix-7.md): after a restore, day rolls no longer freed FIX ClOrdIDs
- [fix-8](fix-8.md): a resent FIX order was entered twice after OUCH use on a later day
- [fix-average-price](fix-average-price.md): a restated order's AvgPx included an execution of an earlier generation
- [fix-connection-limit-message](fix-connection-limit-message.md): the FIX adapter blamed RLIMIT_NOFILE for its own limit of connections
- [fix-delayed-resend](fix-delayed-resend.md): a FIX resend that was delayed for longer than a close entered the next day
- [fix-gateway-clock](fix-gateway-clock.md): a gateway's clock can let an earlier day's FIX resend enter
- [fix-gateway-host-name](fix-gateway-host-name.md): the FIX adapter never finds a gateway whose address has changed
- [fix-logon-after-close](fix-logon-after-close.md): a FIX Logon directly after a close was refused
- [fix-mass-event](fix-mass-event.md): an event for many FIX sessions stopped all output for seconds
- [fix-missed-resume](fix-missed-resume.md): a FIX client never learned that a halt had ended
- [fix-mixed-engine-sets](fix-mixed-engine-sets.md): a FIX account cannot trade while another account of its login awaits a dead engine
- [fix-next-expected-number](fix-next-expected-number.md): the FIX adapter accepted NextExpectedMsgSeqNum and ignored it
- [fix-no-rollback](fix-no-rollback.md): An upgraded FIX adapter's database could not be given back to the previous release
- [fix-refused-logon](fix-refused-logon.md): a refused or aborted Logon ended the pursuit of a cancel
- [fix-rejected-answer](fix-rejected-answer.md): one invalid Heartbeat ended a FIX connection's TestRequests
- [fix-reports-after-logout](fix-reports-after-logout.md): the FIX adapter entered orders after its own Logout, and a reset lost their Trades
- [fix-sighup](fix-sighup.md): SIGHUP ended the FIX adapter while cancels were pending
- [fix-slow-reader-reduction](fix-slow-reader-reduction.md): a slow FIX reader's size reduction left too much open
- [fix-stale-resend](fix-stale-resend.md): the previous day's resent order used a ClOrdID of today
- [fix-wall-clock-step](fix-wall-clock-step.md): a step of the FIX adapter's clock ended a live session
- [fix_mass_cancel_forgets_unrestated_orders](fix_mass_cancel_forgets_unrestated_orders.md): A reconnect dropped a confirmed FIX mass cancel
- [fix_mass_cancel_of_unknown_symbol_succeeds](fix_mass_cancel_of_unknown_symbol_succeeds.md): A mass cancel of a mistyped symbol was confirmed
- [fix_mass_cancel_side](fix_mass_cancel_side.md): a FIX mass cancel with an unsupported Side was never answered
- [fix_needs_temporary_directory](fix_needs_temporary_directory.md): The FIX adapter exited without a writable temporary directory
- [fix_order_id_repeats_for_recreated_login](fix_order_id_repeats_for_recreated_login.md): A login that was created again after a restore repeated its OrderIDs
- [fix_reports_expiry_as_canceled](fix_reports_expiry_as_canceled.md): While `day end` waited for an engine, FIX reported an expired order as Canceled
- [fix_test_clients_race_test_requests](fix_test_clients_race_test_requests.md): Two FIX tests failed at times on a busy host
- [flaky-snapshot-count](flaky-snapshot-count.md): a test counted background reconciliation as requests of the order path
- [forbidden_limit_stops_trading](forbidden_limit_stops_trading.md): A firm's refused raise of its own limit stopped all trading during a large import
- [forward-clock-step](forward-clock-step.md): a forward step of a FIX client's clock hid a wait across a day roll
- [full_disk_start_disables_feed](full_disk_start_disables_feed.md): A replica that starts empty on a full disk rejoins without a feed
- [full_feed_subscriber_loses_end_of_day](full_feed_subscriber_loses_end_of_day.md): without snapshots, a library dropped the rest of a day when the next one started
- [full_ring_closes_sessions](full_ring_closes_sessions.md): One engine's full ring made busy gateways close all their sessions
- [full_ring_resets_gateway_channels](full_ring_resets_gateway_channels.md): An engine with a full ring closed healthy gateways' channels
- [full_sequencer_ring_blocks_kill](full_sequencer_ring_blocks_kill.md): With a full sequencer ring, a killed account traded on
- [generation_loses_activation_sequence](generation_loses_activation_sequence.md): After the activation and a new generation on one day, a broken trade sets the close
- [grants-1](grants-1.md): an order that an `IFEPOCH` login had declared dead went live
- [grants-2](grants-2.md): two waiting logins at one gateway took the account from a later login
- [grants-3](grants-3.md): a library repeated its superseded login, and ended the later session
- [grants-4](grants-4.md): the later of two waiting logins was closed because of the earlier one
- [grants-5](grants-5.md): an earlier login with a cancel made the sequencer refuse a later login
- [grants-6](grants-6.md): a slow link to the sequencer let the earlier login win
- [grants-7](grants-7.md): a leader with a hung disk stayed beside backups whose syncs took 70 to 90 ms
- [gross-mode-credit](gross-mode-credit.md): `account set-mode gross` raises a firm's credit above its limit
- [handover_to_stalled_disk_stops_orders](handover_to_stalled_disk_stops_orders.md): If the backups' disks stall just after the leader's, a handover stops orders for a whole sync
- [handovers-1](handovers-1.md): a login that was sent after a gateway's pause was dated by its connect
- [heartbeats-1](heartbeats-1.md): a fast FIX Logon kept the orders of cancel on disconnect while another engine was down
- [heartbeats-2](heartbeats-2.md): FIX Logons with a reset and many undelivered reports stopped the adapter for seconds
- [heartbeats-3](heartbeats-3.md): a FIX order got `unavailable` while missed Trades or a resend were read slowly
- [heartbeats-4](heartbeats-4.md): a reset repeated the reports of a FIX session that had ended cleanly
- [history-12](history-12.md): a Cancel waited for a stream gap that spanned `day start`
- [history-3](history-3.md): a Modify sent during a login was applied again, and undid a later one
- [history-5](history-5.md): a withdrawal ended a live session with End of Session
- [history-engine-id](history-engine-id.md): `kestrel verify` shifted by an engine id from the file
- [history-omits-settings](history-omits-settings.md): `account history` omitted next-day balances and position limits
- [host_replacement_loses_archived_days](host_replacement_loses_archived_days.md): Replacing each host in turn loses the archived days
- [https_delays_drop_copy](https_delays_drop_copy.md): With https admin URLs, idle drop copy sessions used all CPUs
- [imbalance_has_wrong_reference_price](imbalance_has_wrong_reference_price.md): ITCH `I` gave paired shares at a reference price at which nothing paired
- [import-controls](import-controls.md): an import dropped `killed`, `restricted_symbols` and `halted`
- [import-index](import-index.md): an import gave an account another UserRefIdx than its file stated
- [import_ignores_misnamed_firm_limit](import_ignores_misnamed_firm_limit.md): an import ignored `Firm Limit (USD)`, and created the firm without a limit
- [import_request_id_in_audit_record](import_request_id_in_audit_record.md): The audit record showed the id of an import that returns passwords
- [import_shifts_grouped_amount_into_firm](import_shifts_grouped_amount_into_firm.md): an import read `1001,2,500,north` as a balance of 2 in the firm 500
- [incomplete-standby-promoted](incomplete-standby-promoted.md): a promotion of a corrupt or unfinished copy lost confirmed actions, and exited with 0
- [incomplete_close_reports_earlier_price](incomplete_close_reports_earlier_price.md): A close without an auction was reported with an earlier day's closing price
- [indirect-undo](indirect-undo.md): a delayed `set-balance` or `set-firm` undoes a later action of another kind
- [init_ignores_import_columns](init_ignores_import_columns.md): `cluster init` dropped the firm, mode and logins of an account file
- [initiators-1](initiators-1.md): a FIX cancel was discarded without an answer after a pause of the adapter
- [initiators-10](initiators-10.md): three FIX answers differed from the manual
- [initiators-2](initiators-2.md): redundant ResendRequests blocked a FIX session, and then every login
- [initiators-3](initiators-3.md): two FIX clients with a wrong password made every login's failover take seconds
- [initiators-4](initiators-4.md): the automatic return and a failover took back an account that another login had
- [initiators-5](initiators-5.md): a FIX size reduction during a recovery let the order trade above its new OrderQty
- [initiators-6](initiators-6.md): `log_out` reported success while the canceled order was open
- [initiators-7](initiators-7.md): a balance query during a day roll kept explicit order ids from restarting
- [initiators-9](initiators-9.md): a client that polled once a second never logged in over rings
- [instrument_add_selects_inactive_engine](instrument_add_selects_inactive_engine.md): `instrument add` refused valid symbols after `add-engine`
- [instrument_import_lists_one_invalid_row](instrument_import_lists_one_invalid_row.md): a refused `instrument import` names only its first invalid row
- [intact_standby_fails_verification](intact_standby_fails_verification.md): `journal summary --verify` calls an intact standby corrupt
- [interrupt_corrupts_python_book](interrupt_corrupts_python_book.md): a KeyboardInterrupt in `poll_events` left a wrong book that was current
- [interrupted_promotion_keeps_admin_token](interrupted_promotion_keeps_admin_token.md): An interrupted promotion leaves a cluster that accepts the old `admin_token`
- [invalid_import_exhausts_admin_memory](invalid_import_exhausts_admin_memory.md): An invalid import of 8 MB took 3 GiB in the admin node
- [isolated-gateway-wait](isolated-gateway-wait.md): the simulator began its liveness steps before an isolated gateway was closed
- [journal-hole-alert](journal-hole-alert.md): a replica that was down while its peers trimmed reported corruption on a healthy disk
- [journals-4](journals-4.md): a replaced password resumed a session at a gateway without the sequencer
- [journals-6](journals-6.md): a gap that held any reference event blocked resumes, and so their cancels
- [K10](K10.md): a reduction overtook a held request and changed its outcome
- [K12](K12.md): retention could remove the only way to rebuild the ledgers
- [K14](K14.md): a resent order executed again in a new generation
- [K15](K15.md): a repeated day roll granted the day's credit again
- [K17](K17.md): the audit record could lack an action or its outcome
- [K2](K2.md): an order that an end marker had declared dead went live
- [K20](K20.md): an account at its limit got `unavailable` under load
- [K23](K23.md): the sequencer disks filled together without any report of free space
- [K24](K24.md): a holder of the admin token could recover a login's password
- [K25](K25.md): clients with a stale token blocked the kill switch with 429
- [K25-ouch](K25-ouch.md): stale clients made a gateway refuse the right password
- [K26](K26.md): an abandoned login took the accounts from the live one
- [K27](K27.md): the audit passed a record with a plain client's executions out of order
- [K28](K28.md): `kestrel bench` could not see an order that was approved during a gap
- [K29](K29.md): `kestrel verify` passed some histories with a doubled, lost or overspending order
- [K3](K3.md): some resends got no outcome
- [K31](K31.md): fault tests had been changed since 0.1.0, and their earlier conditions were no longer run
- [K32](K32.md): the sanitizers, the fuzzer and a long sweep had not run on this code
- [K37](K37.md): a plain client got no reject while an engine was down
- [K4](K4.md): a QuickFIX initiator skipped a report when the adapter stopped during a resend
- [K5](K5.md): a lost FIX state directory lost execution reports
- [K6](K6.md): an order that had executed was resolved as not live
- [K8](K8.md): Accepted timestamps of two gateways could contradict the log's order
- [kill_behind_halt_corrupts_restatement](kill_behind_halt_corrupts_restatement.md): A kill behind a halted auction corrupted a paged restatement
- [kill_behind_halt_executes_canceled_orders](kill_behind_halt_executes_canceled_orders.md): A kill behind a halted auction executed orders that a Mass Cancel had canceled
- [kill_with_issue_time_is_refused](kill_with_issue_time_is_refused.md): A kill with an `issue_time` was refused
- [killed_balance_waits_for_dead_engine](killed_balance_waits_for_dead_engine.md): After a break, a killed account's balance query waited for a dead engine
- [label_of_held_order](label_of_held_order.md): a FIX order that a gateway held for over 10 s lost its label
- [lagging_journal_grows_sequencer_memory](lagging_journal_grows_sequencer_memory.md): A lagging trade journal grew the sequencer's memory without back-pressure or an alert
- [lagging_replica_keeps_subscriber_stale](lagging_replica_keeps_subscriber_stale.md): A backup that was seconds behind kept its polling subscribers stale and current
- [large_import_stops_audit_copies](large_import_stops_audit_copies.md): One large import stopped the copying of an audit file
- [late-issue-time](late-issue-time.md): a reinstatement that read the clock late undid a later kill
- [late-restatement](late-restatement.md): the history checker reported a false overspend for a restatement that was read late
- [late_engine_reset_order](late_engine_reset_order.md): a drop copy's reset sent a late engine's new day before its previous day
- [later_archiving_hides_late_break](later_archiving_hides_late_break.md): A later `orders archive` hides a trade break that followed a day's archiving
- [later_cancel_admits_order_over_position_limit](later_cancel_admits_order_over_position_limit.md): a Cancel freed a position limit for an earlier order
- [latin1_client_order_id_is_corrupted](latin1_client_order_id_is_corrupted.md): The drop copy and the rebuild changed a ClOrdID that was no UTF-8
- [leader-link-1](leader-link-1.md): An engine leader that received nothing cost 1.6 s of expired orders
- [leader-link-2](leader-link-2.md): An engine leader with a slow inbound link kept its role, and every order expired
- [leader-link-3](leader-link-3.md): A slow engine leader made a healthy, busy gateway close all its sessions
- [leader-link-4](leader-link-4.md): A leader with 85% loss in both directions failed its handover again and again
- [leader_stays_failed_after_read_error](leader_stays_failed_after_read_error.md): a new leader stayed `failed` after one read error of its log
- [leads-1](leads-1.md): after an abandoned login took one of a login's accounts, its cancels and executions were lost silently
- [leads-12](leads-12.md): a resent FIX mass cancel canceled later orders
- [leads-14](leads-14.md): a FIX order of the previous day entered the new one, and one of the new day was rejected as stale
- [leads-18](leads-18.md): FIX Order Status described another order of the previous day
- [leads-19](leads-19.md): two FIX orders had one OrderID, and a restated order a wrong AvgPx
- [leads-2](leads-2.md): both libraries dropped a deferred `cancel_orders` at an end marker without a cursor
- [leads-23](leads-23.md): Python's `wait_until_ready` sent no heartbeat
- [leads-24](leads-24.md): a failover kept the orders of a login with cancel on disconnect
- [leads-25](leads-25.md): An engine missed a gateway's second silence
- [leads-26](leads-26.md): `account show` reported a negative `available` for an account within its balance
- [leads-5](leads-5.md): under overload a later order overtook a partial Cancel or a Modify
- [leads-9](leads-9.md): an ignored Replace used up lower numbers, and lost the Cancel of an order that reused its own
- [ledgers-1](ledgers-1.md): link probes steered logins to the slowest account service
- [ledgers-2](ledgers-2.md): a replay ended at the first missing range of the current generation
- [ledgers-3](ledgers-3.md): a new generation forgot the day starts and the known holes (also ledgers-8)
- [ledgers-4](ledgers-4.md): a recovering account service was reported as broken links
- [ledgers-5](ledgers-5.md): executions of earlier days counted as the current day's after an upgrade with the market closed
- [ledgers-6](ledgers-6.md): a withdrawal left a working gateway for a paused one
- [ledgers-7](ledgers-7.md): history that only a slow replica retained was refused finally
- [ledgers-9](ledgers-9.md): an empty account service copied a stale peer forever
- [leftover-directory](leftover-directory.md): Files from a start without the data directory hid a later loss
- [libraries-closed-login](libraries-closed-login.md): a closed login with over 4 KiB of orders behind it took the accounts
- [libraries-outage-reclaim](libraries-outage-reclaim.md): after a sequencer outage, a client took its account back from a later login
- [libraries-slow-handler](libraries-slow-handler.md): a slow application was disconnected during a burst of executions
- [library-foreign-execution](library-foreign-execution.md): both client libraries resolved an order with another order's execution
- [library_switches_account_after_unbind](library_switches_account_after_unbind.md): after a login's account is replaced, a library continues on the other account
- [limit_during_break_leaves_order](limit_during_break_leaves_order.md): A position limit that is set while a break is pending lets an order exceed it
- [links-1](links-1.md): after a new generation, a FIX logon during a kill lost Trade reports
- [links-2](links-2.md): a FIX session that had logged out took the account back, and its mass cancel hit later orders
- [links-4](links-4.md): with an old copy of the FIX state directory, a Trade was lost for good
- [links-5](links-5.md): after a lost FIX state directory, a resent mass cancel ran again while an engine was down
- [links-7](links-7.md): an upgrade from 0.1.0 on a later trading day expired every open FIX order
- [links-8](links-8.md): a FIX order in flight at a start of day was booked to the previous day
- [links-9](links-9.md): during an outage at a new day's first FIX logon, yesterday's order was described as today's
- [listed_symbol_missing_at_day_start](listed_symbol_missing_at_day_start.md): at `day start` a book was current with half a directory
- [listing_error_crashes_sequencer](listing_error_crashes_sequencer.md): A failed listing ended a starting sequencer replica with SIGSEGV or SIGABRT
- [listing_reference_price_is_discarded](listing_reference_price_is_discarded.md): A listing's `reference_price` is discarded if it has a band
- [listing_repeat_conflicts_after_upgrade](listing_repeat_conflicts_after_upgrade.md): The repeat of an applied `instrument add` or import was refused after the upgrade
- [listing_skips_market_call](listing_skips_market_call.md): an instrument that is added during the market's call trades at once
- [log-time-jump](log-time-jump.md): The log time jumped by an hour at a leader change
- [login-crosses-day](login-crosses-day.md): requests behind a waiting login took effect on the next trading day
- [login-is-no-outage](login-is-no-outage.md): an ordinary login refused early orders after 50 ms if a Cancel waited behind them
- [login_import_closes_all_sessions](login_import_closes_all_sessions.md): an import of logins stalled a gateway for 7 s, and all its sessions closed
- [logout-after-move](logout-after-move.md): `log_out` reported success for a cancel that a move had prevented
- [logout-confirms-dropped-cancel](logout-confirms-dropped-cancel.md): a Logout ends with a plain close after an engine refused its Cancel
- [logouts-2](logouts-2.md): orders written after the open got `market_closed` without a time limit
- [logouts-3](logouts-3.md): records-1 remained on rings and at a busy gateway
- [logouts-4](logouts-4.md): verdicts-3 remained for a client that half-closes
- [logouts-5](logouts-5.md): the manual said that a Logout's silent close means that every request was applied
- [logouts-6](logouts-6.md): a short pause across a day roll closes FIX and library sessions at the gateway
- [long_client_order_id_loses_trades](long_client_order_id_loses_trades.md): An order with a ClOrdID of over 64 characters had no identity in the record
- [lost_account_service_disks_block_trading](lost_account_service_disks_block_trading.md): With a trimmed journal, the loss of all of a shard's disks stopped its logins
- [lost_transfer_without_its_row_applies_twice](lost_transfer_without_its_row_applies_twice.md): A firm's lost transfer applied twice if its audit row was absent
- [markers-1](markers-1.md): step 6 of a new generation opened trading before it repeated lost withdrawals and controls
- [markers-2](markers-2.md): root's backup failed while an admin node of the service user had a spool
- [markers-3](markers-3.md): the changelog omitted breaking changes
- [markers-4](markers-4.md): the sequence that `restore` printed was refused as void
- [markers-5](markers-5.md): an export's checkpoint did not resume after a restore
- [market_depth_shows_canceled_order](market_depth_shows_canceled_order.md): `market depth` shows a canceled order, from a deposed leader
- [market_halt_closes_all_sessions](market_halt_closes_all_sessions.md): `market halt` stalled a gateway for seconds, and cancel on disconnect fired
- [mass-cancel-split](mass-cancel-split.md): orders can execute after a client's Mass Cancel has begun to cancel others
- [mass_cancel_during_auction_crashes_engine](mass_cancel_during_auction_crashes_engine.md): A Mass Cancel, kill or disconnect during an auction aborted every replica of the engine
- [mass_cancel_misses_moved_instrument](mass_cancel_misses_moved_instrument.md): A Mass Cancel was confirmed and canceled nothing, at a gateway that had yet to learn of an instrument's move
- [mass_cancel_reject_fails_validation](mass_cancel_reject_fails_validation.md): QuickFIX refused the report of a rejected mass cancel
- [memory-1](memory-1.md): FIX integers were read modulo 2^32
- [mixed_releases_block_move](mixed_releases_block_move.md): During an upgrade in a later generation, `move` refused to replace a lost host
- [move_drops_archive_of_old_restore](move_drops_archive_of_old_restore.md): Replacing each host lost an archive whose genesis was missing
- [moved-balance-marker](moved-balance-marker.md): a moved account's balance answer preceded its restated orders
- [moved_instrument_has_previous_book](moved_instrument_has_previous_book.md): a subscriber gave a moved instrument's book of the previous day as current
- [moved_symbol_listed_twice](moved_symbol_listed_twice.md): `market prices` listed a moved symbol twice
- [moves_break_archiving](moves_break_archiving.md): After 40,000 recorded moves, `orders archive` failed for good
- [narrowed_session_needs_removed_engine](narrowed_session_needs_removed_engine.md): a session was closed when its gateway lost an engine that had left its set
- [new_firm_reads_earlier_trades_from_balances](new_firm_reads_earlier_trades_from_balances.md): The new firm read the old firm's trades from earlier balances
- [new_generation_changes_kill_owner](new_generation_changes_kill_owner.md): A new generation turns a firm's own kill into the venue's
- [new_generation_drops_confirmed_call](new_generation_drops_confirmed_call.md): A call, uncross, day start or day end that waited for a lost engine never reaches its instruments
- [new_generation_forgets_last_price](new_generation_forgets_last_price.md): A restore or a new generation forgets the last trade prices
- [new_generation_forgets_refusals_after_read_error](new_generation_forgets_refusals_after_read_error.md): One failed read during `new-generation` dropped stored refusals
- [new_generation_keeps_maximal_credit](new_generation_keeps_maximal_credit.md): A `set-mode` that waited for a lost engine leaves a maximal credit in the new generation
- [new_generation_without_empty_engine](new_generation_without_empty_engine.md): `new-generation` installed a genesis that no node loaded
- [new_operators_control_waits_for_import](new_operators_control_waits_for_import.md): A new operator's first control during a large import stopped nothing
- [next-id-of-held-request](next-id-of-held-request.md): an Account Query gave the next UserRefNum 0
- [noisy-account](noisy-account.md): `bench --noisy-client` left requests unanswered
- [obsolete-marker-tail](obsolete-marker-tail.md): An older marker's unacknowledged entries counted as a loss
- [old_release_stays_failed_after_activation](old_release_stays_failed_after_activation.md): the runbook did not name 0.4.0's error for a newer checkpoint
- [operator-1](operator-1.md): a backup or new generation ended inside a match or an import
- [operator-10](operator-10.md): `cluster drain` drained a cluster's last gateway
- [operator-12](operator-12.md): a journal that 0.1.0 had trimmed became a permanent hole
- [operator-14](operator-14.md): `cluster backup` failed if a data directory was the root of an ext4 file system
- [operator-16](operator-16.md): a `move` that was undone before it was applied emptied the nodes at their next start
- [operator-18](operator-18.md): `cluster restart` could not replace a hung gateway
- [operator-2](operator-2.md): a backup of a stale, crashed or deposed replica exited with 0
- [operator-3](operator-3.md): a restore on a host without an admin node dropped the audit record
- [operator-4](operator-4.md): after a restore, the retry of a surviving request id applied again
- [operator-5](operator-5.md): after the upgrade from 0.1.0, a plain client's login never completed
- [operator-6](operator-6.md): a cluster that 0.1.0 created could not start once an engine was added
- [operator-7](operator-7.md): `new-generation` carried over a corrupt journal file that other sources had intact
- [operator-8](operator-8.md): after a restore, the replicas and the backup shared one copy of each journal file
- [operator-flaky-move](operator-flaky-move.md): `cluster move` refused a dead host while its groups were electing
- [ops-1](ops-1.md): `audit list --limit` omitted recent rows, and showed older ones instead
- [ops-2](ops-2.md): `audit list` showed a kill after the reinstatement that had followed it
- [ops-4](ops-4.md): two restores repeated match numbers if the nodes could not write beside the cluster directory
- [ops-6](ops-6.md): `new-generation --genesis` installed the files of an abandoned attempt
- [order-before-day-start](order-before-day-start.md): an order of the new day was accepted before System Event `S`
- [order-record-gap](order-record-gap.md): A full order record drops events, although the archive has room
- [order_export_cursor_reads_other_firm](order_export_cursor_reads_other_firm.md): An edited export cursor showed another firm's orders
- [order_export_has_raw_client_bytes](order_export_has_raw_client_bytes.md): a ClOrdID put invalid UTF-8 and control bytes into the CSV order export
- [order_export_refuses_own_cursor](order_export_refuses_own_cursor.md): With 8 engines, an earlier day's order export failed after its first page
- [order_id_repeats_after_rebuild](order_id_repeats_after_rebuild.md): A rebuilt adapter repeated the OrderID of a rejected order
- [orders-1](orders-1.md): a Cancel waited out a gap or a login behind a held Replace, and its order executed
- [orders-2](orders-2.md): a withdrawal made a held order that fitted get `insufficient_balance`
- [orders-3](orders-3.md): the reinstatement closed a session that had logged in while its account was killed
- [orders-4](orders-4.md): after a new generation, a killed account's balance was reported as of sequence 0
- [orders-5](orders-5.md): with one engine down, orders that fitted were refused or delayed at the other
- [outdated-standby-files](outdated-standby-files.md): a standby with outdated secrets or engines counted as current
- [overdue-1](overdue-1.md): a FIX Logon with a long replay canceled the orders that another login had taken
- [overdue-2](overdue-2.md): a FIX client that read nothing filled the adapter's disk
- [overdue-3](overdue-3.md): the FIX adapter of 0.3.0 opened a newer database, and lost its queued reports
- [overdue-4](overdue-4.md): a second FIX order waits for a slow reader of missed reports
- [overtaken-login](overtaken-login.md): a delayed login that the gateway closed still sent its held orders
- [packaged_manual_has_broken_links](packaged_manual_has_broken_links.md): the package's manual linked to files that it lacked
- [paged_cancel_delays_other_kill](paged_cancel_delays_other_kill.md): One account's paged cancel delayed the confirmation of another account's kill by seconds
- [password-key-change](password-key-change.md): a new `password_key` left a healthy cluster without a working login
- [password_reset_deletes_fix_reports](password_reset_deletes_fix_reports.md): A password reset around a new generation deletes the same firm's FIX reports
- [peak-2](peak-2.md): `kestrel bench` failed with "log entry N was trimmed" at peak load
- [plain_client_gets_other_orders_execution](plain_client_gets_other_orders_execution.md): On the day of a new generation, a cursor login reused UserRefNums that had executed
- [poll_runs_256_slices](poll_runs_256_slices.md): an import kept the sequencer in one poll for 307 ms
- [polling_subscriber_never_current](polling_subscriber_never_current.md): a subscriber without live packets is almost never current on a busy feed
- [polling_subscriber_stays_in_previous_day](polling_subscriber_stays_in_previous_day.md): A subscriber without live packets fell behind at documented poll rates
- [position-later-cancel](position-later-cancel.md): a later Cancel admits a held order under a position limit
- [position-limit-login-grows-with-day](position-limit-login-grows-with-day.md): a limited account's login reads its whole day
- [position-limit-waits-for-stalled-disks](position-limit-waits-for-stalled-disks.md): a limited account's login waits for the sequencer's disks
- [position-reject-waits-for-dead-engine](position-reject-waits-for-dead-engine.md): an order above its position limit waits for an unrelated engine
- [position_limit_of_closed_account](position_limit_of_closed_account.md): A closed account took a position limit
- [predecessor_cycle_hangs_sequencer](predecessor_cycle_hangs_sequencer.md): A cycle of broken matches makes the sequencer loop
- [previous-day-reports-follow-day-start](previous-day-reports-follow-day-start.md): the previous day's reports follow `S`
- [promotion_breaks_audit_record](promotion_breaks_audit_record.md): A promotion that salvaged an audit file left the audit record unreadable
- [promotion_ends_log_at_read_error](promotion_ends_log_at_read_error.md): One failed read during a promotion voids confirmed actions
- [promotion_links_corrupt_journal_file](promotion_links_corrupt_journal_file.md): A promotion loses trades that the standby's log has, and states no loss
- [promotion_omits_lost_audit_records](promotion_omits_lost_audit_records.md): A promotion silently drops the audit records of confirmed actions
- [promotion_revives_retired_password_key](promotion_revives_retired_password_key.md): A promotion brings back a retired `password_key`
- [proofs-2](proofs-2.md): the Python client could not log in from a subinterpreter
- [proposed_moves_are_refused](proposed_moves_are_refused.md): `instrument move` refused the output of `instrument propose-moves`
- [proxy-page](proxy-page.md): a kill exited with 0 on a proxy's page
- [public-1](public-1.md): a restore into another directory emptied the original cluster
- [public-2](public-2.md): different request ids in a legacy encoding collided, and the second transfer was dropped
- [public-3](public-3.md): one corrupt stored FIX message silently ended every resend
- [public-4](public-4.md): `new-generation` moved replicas off their disks if data directories were links
- [public-5](public-5.md): a FIX ResendRequest with an impossible range got an invalid GapFill
- [pursuit_of_other_accounts](pursuit_of_other_accounts.md): after the adapter's crash, a takeover of one account dropped the cancels of the others
- [quorums-1](quorums-1.md): a replaced leader answered queries with stale state
- [quorums-3](quorums-3.md): the previous day's Mass Cancel was rejected after System Event `S`
- [quorums-4](quorums-4.md): a Mass Cancel after a confirmed reinstatement got `account_killed`
- [quorums-5](quorums-5.md): a Mass Cancel waited for a dead engine at which the account had no order
- [quorums-6](quorums-6.md): `IFEPOCH` is refused after a withdrawal or a kill
- [quorums-7](quorums-7.md): the Cancel of an order that reused an ignored Replace's number was lost
- [raised_limit_order_is_canceled](raised_limit_order_is_canceled.md): A break cancels an order that fits a limit which was raised during the break
- [rate-after-group-restart](rate-after-group-restart.md): the restart of a whole engine group refilled the rate limit's bucket
- [rate-after-reduction](rate-after-reduction.md): reducing and restoring a rate limit refilled its bucket
- [rate-after-slow-grant](rate-after-slow-grant.md): a slow login refilled the rate limit's bucket twice
- [read_error_at_start_deletes_log](read_error_at_start_deletes_log.md): One failed read at each replica's start deleted a group's log
- [read_error_deletes_intact_feed_archive](read_error_deletes_intact_feed_archive.md): Two seconds of read errors made all replicas delete their feed archive
- [read_error_empties_voided_executions](read_error_empties_voided_executions.md): One failed read makes `new-generation` list no voided execution
- [read_error_forgets_trimmed_journal](read_error_forgets_trimmed_journal.md): A failed read at the start made the sequencer forget what it had trimmed
- [read_errors_mark_intact_trades_lost](read_errors_mark_intact_trades_lost.md): Three seconds of read errors made all sequencer replicas overwrite intact trades
- [rebuild_forgets_reduced_order](rebuild_forgets_reduced_order.md): a rebuild forgot an OUCH order that a FIX login had reduced
- [rebuild_gives_trade_to_other_login](rebuild_gives_trade_to_other_login.md): A rebuild gave a Trade to the login that had entered the order, not the one that replaced it
- [reconnect-after-generation](reconnect-after-generation.md): a reconnect took another client's account in a new generation
- [reconnect_takes_bound_account](reconnect_takes_bound_account.md): in a new generation, a failover took an account that was bound to its login later
- [record_on_small_disk](record_on_small_disk.md): A full order record grows past its quarter of the disk, and shows `on` while it drops files
- [records-1](records-1.md): an old session took a newly bound account back from a later login
- [records-10](records-10.md): `journal summary --verify` passed a journal without its oldest file
- [records-11](records-11.md): `cluster restore` accepted a truncated or incomplete backup
- [records-12](records-12.md): `new-generation` installed another cluster's balances and trades
- [records-13](records-13.md): a corrupt audit file went into the backup
- [records-14](records-14.md): one bad block made a replica without a retention limit give up all that its peers had trimmed
- [records-15](records-15.md): after `move`, `cluster down` on the old host stopped nothing
- [records-2](records-2.md): orders that were unread at a paused gateway went live on the next day
- [records-3](records-3.md): a request with an unknown UserRefIdx ended another login's session
- [records-4](records-4.md): a killed account's balance answer stopped advancing
- [records-5](records-5.md): a raised rate limit refused a burst within it
- [records-6](records-6.md): a withdrawal was sent to a broken, drained gateway although another was healthy
- [records-7](records-7.md): an import read `Upper band (%)` as a price
- [records-8](records-8.md): a column that was commented out with `#` was applied
- [records-9](records-9.md): the request id of an upload was cut at `=`
- [recovering_backup_confirms_replaced_leader](recovering_backup_confirms_replaced_leader.md): A backup that had lost its disk confirmed a replaced leader
- [recreated_interface_stops_multicast_feed](recreated_interface_stops_multicast_feed.md): The multicast feed stayed silent after its interface was recreated
- [recurring_stalls_repeat_elections](recurring_stalls_repeat_elections.md): stalls that were over a second apart never lengthened the leader timeout
- [reduction-in-drop-copy](reduction-in-drop-copy.md): the drop copy and a rebuild disagree with a FIX session about a size reduction
- [reduction-order-in-drop-copy](reduction-order-in-drop-copy.md): The reference said that the drop copy reports a reduction differently from its session
- [references-1](references-1.md): a disconnected client's `cancel_orders` cancels another login's later orders
- [references-2](references-2.md): a stopped C++ client refuses `cancel_orders` directly after `move_to_gateway`
- [references-3](references-3.md): the FIX adapter applies an expired imported order's cancel to the next day's order
- [refills-1](refills-1.md): the Python client's deferral of signals broke three kinds of handler
- [refills-4](refills-4.md): the manual misdescribed a raise of the rate limit just after a reduction
- [refused_action_applies_later](refused_action_applies_later.md): An action applied after its id was refused with a code
- [refused_drop_copy_logon_ends_session](refused_drop_copy_logon_ends_session.md): a refused drop copy Logon ended the login's working session
- [rejected_cancel_label](rejected_cancel_label.md): the ClOrdID of a rejected FIX cancel renamed the order in the drop copy
- [rejects_list_claims_to_be_complete](rejects_list_claims_to_be_complete.md): `orders rejects` lacks an engine's reject, yet claims to be complete
- [rejects_show_previous_firms_login](rejects_show_previous_firms_login.md): A firm saw the username of another firm's login
- [relisted_symbol_listed_twice](relisted_symbol_listed_twice.md): `market prices` listed a symbol twice after it was relisted on the same engine
- [relisted_symbol_shows_void_controls](relisted_symbol_shows_void_controls.md): A relisted symbol showed controls that did not apply
- [remote-log-trimmed](remote-log-trimmed.md): a slow load machine loses the engines' logs, and the bench fails
- [remote_subscriber_cannot_join_feed](remote_subscriber_cannot_join_feed.md): A subscriber on another host cannot open the multicast feed from `market feeds --json`
- [rename_error_deletes_order_record](rename_error_deletes_order_record.md): A failed rename deleted a file of the order record
- [renewal-needs-account-service](renewal-needs-account-service.md): a renewal stops a logged-in account while no account service runs
- [renewal_refuses_old_queue](renewal_refuses_old_queue.md): a renewal of a few milliseconds refused the held orders of a long queue
- [renewals-1](renewals-1.md): a sequencer's leader change revived an order that an end marker declared dead
- [renewals-2](renewals-2.md): `IFEPOCH` with the epoch of a kill was rejected at the same gateway
- [renewed_certificate_is_never_loaded](renewed_certificate_is_never_loaded.md): a renewed TLS certificate was never loaded
- [repeat_after_delisting_is_refused](repeat_after_delisting_is_refused.md): The repeat of a restriction was refused after a delisting
- [repeat_by_another_operator_is_refused](repeat_by_another_operator_is_refused.md): The repeat of a pending action got `request_id_conflict`
- [repeated-import-and-roll](repeated-import-and-roll.md): step 6 of a new generation omitted what an import and a day start need
- [repeated_archive_after_add_engine](repeated_archive_after_add_engine.md): After `add-engine`, archiving an earlier day again makes later archived days "incomplete"
- [repeated_daily_job_starts_call](repeated_daily_job_starts_call.md): the manual's daily jobs could not be repeated
- [repeated_firm_kill_becomes_the_venues](repeated_firm_kill_becomes_the_venues.md): A firm cannot end its own kill once the venue has repeated it
- [repeated_move_is_confirmed_early](repeated_move_is_confirmed_early.md): A repeated move was confirmed before the engines had the first
- [repeated_uncross_has_later_result](repeated_uncross_has_later_result.md): A repeated `instrument uncross` returned a later auction's result
- [replace-behind-mass-cancel](replace-behind-mass-cancel.md): a Mass Cancel for a dead engine blocked a Replace at a healthy one
- [replace-count](replace-count.md): `account show` counted an order twice during its Replace
- [replace_after_auction_is_refused](replace_after_auction_is_refused.md): A Replace that fitted got `replace_not_allowed` if it raced the end of an auction
- [replaced_hosts_lose_archive](replaced_hosts_lose_archive.md): A replaced host does not copy an archive that its live log covers
- [replayed-login-order](replayed-login-order.md): `new-generation` granted a login that the sequencer had refused
- [replica_stays_failed_after_read_error](replica_stays_failed_after_read_error.md): a running replica stayed `failed` after a transient read error of its log
- [replicas-1](replicas-1.md): The log time could go back, so an order was accepted seconds after its deadline
- [replicas-3](replicas-3.md): An empty group's markers marked the restored logs as damaged
- [replicas-4](replicas-4.md): A start without the data directory destroyed a crashed replica's marker
- [replicas-5](replicas-5.md): An unfit leader kept its role if both backups' syncs were slow
- [replicas-6](replicas-6.md): Recreating the leader's marker caused an election
- [replicas-7](replicas-7.md): A replica that started on a full disk did not recreate a removed marker
- [replication-1](replication-1.md): An engine leader that received nothing canceled connected clients' orders
- [replication-10](replication-10.md): A start dropped the clean-stop position, so corruption lost acked orders silently
- [replication-11](replication-11.md): A disk that filled during the conversion from 0.1.0 failed the replica until its restart
- [replication-2](replication-2.md): The remedy for a missing data directory erased the restored log
- [replication-3](replication-3.md): a plain `cluster down` removed markers that crashed replicas needed
- [replication-4](replication-4.md): A gateway's memory of an empty group failed the real log
- [replication-5](replication-5.md): A replica with a failing disk did not recreate a removed marker
- [replication-6](replication-6.md): A leader with a lossy link kept its role, and service stalled
- [replication-7](replication-7.md): A slow disk at replica 0 caused elections without end
- [replication-8](replication-8.md): One wrong clock reached timestamps
- [report-after-gap](report-after-gap.md): after a missed break, the next login repeats an execution and omits the break
- [request-id-is-secret](request-id-is-secret.md): The repeat of a request id returns its password or token
- [reruns-1](reruns-1.md): an uncommitted order blocked the backup while an engine had no quorum
- [reruns-2](reruns-2.md): a backup could not repair a second corrupt block of one journal file
- [reruns-3](reruns-3.md): `journal summary --verify` failed after the repair of an open journal file
- [reruns-4](reruns-4.md): the runbook's "Adding engines" left the market closed
- [reruns-5](reruns-5.md): a chosen request id of the dated form counted as no chosen id
- [resends-1](resends-1.md): a FIX size reduction subtracted the executions of another account
- [resends-2](resends-2.md): a repeated FIX Logon with ResetSeqNumFlag lost the missed Trades
- [resends-3](resends-3.md): a FIX order that waited for its connection's first recovery entered the next day
- [resends-4](resends-4.md): one UserRefNum gets Rejected and then Accepted
- [resends-5](resends-5.md): a Logout's close has no debug packet after an account has moved
- [resends-6](resends-6.md): Python's `cancel_orders` at the open blocked the day's explicit order ids
- [resends-7](resends-7.md): the libraries dropped the cancel of a replace whose failure was undelivered
- [resends-8](resends-8.md): one order in flight at the open disabled the libraries' next resume
- [resends-9](resends-9.md): an exception inside a poll discarded reports and corrupted the execution cursor
- [restart_after_failed_sync_deletes_log](restart_after_failed_sync_deletes_log.md): A restart after a failed sync deleted an engine's acknowledged orders
- [restart_forgets_last_trade](restart_forgets_last_trade.md): After a restart, `market prices` had no last trade
- [restarted_leader_ignores_cancels](restarted_leader_ignores_cancels.md): Without a sequencer quorum, a restarted engine leader ignored cancels
- [restore-retired-token](restore-retired-token.md): a restore brings back an `admin_token` that was retired after the backup
- [restore-subdirectory](restore-subdirectory.md): `restore` failed if the secrets or the genesis were in a subdirectory
- [restore_lacks_tls_certificate](restore_lacks_tls_certificate.md): A backup omits the TLS certificate and key
- [restore_revives_login_credentials](restore_revives_login_credentials.md): After a restore, a reset password, a disabled login and a revoked operator's token work again
- [restore_skips_activation](restore_skips_activation.md): a restore from rule version 3 gives a wrong closing price
- [restores-1](restores-1.md): match numbers repeated on one host without a refusal
- [restores-2](restores-2.md): a cursor of an abandoned generation missed valid executions without HistoryUnavailable
- [restores-3](restores-3.md): a backup omitted a kill's audit record that was only in the spool
- [restores-4](restores-4.md): the console rounded sequences and epochs from generation 32 on
- [restores-5](restores-5.md): a misleading error and two incomplete steps in the procedure for a new generation
- [retention-test-race](retention-test-race.md): the test of a retention limit on a full disk failed now and then
- [retired_operator_token_becomes_admin](retired_operator_token_becomes_admin.md): with `--config`, a retired token became `admin_token`
- [retry_after_promotion_is_refused](retry_after_promotion_is_refused.md): The repeat of a surviving action was refused in the next generation
- [reused-replace-number](reused-replace-number.md): a request that reused an ignored Replace's number got no reply
- [reused_username_gets_other_firms_fix_messages](reused_username_gets_other_firms_fix_messages.md): After a restore, another firm's FIX login gets the first firm's orders
- [risk-1](risk-1.md): a sell or a Replace that fitted was canceled with `K` or refused
- [risk-11](risk-11.md): a killed account's login got false answers
- [risk-13](risk-13.md): with a long `channel.heartbeat_interval`, an idle cluster rejected orders as `expired`
- [risk-15](risk-15.md): a Mass Cancel that was a resend, or was rejected, still canceled orders
- [risk-16](risk-16.md): a request of the old day used up the new day's numbers
- [risk-2](risk-2.md): after a self-trade cancel, a Replace that could not fit stalled the account
- [risk-3](risk-3.md): an order that fitted after a self-trade cancel got `insufficient_balance`
- [risk-4](risk-4.md): orders that were sent directly after the login got `message_rate_limit`
- [risk-5](risk-5.md): one client's Replace chain aborted the gateway
- [risk-6](risk-6.md): a withdrawal after a confirmed `cancel-orders` or `day end` got `insufficient_balance`
- [risk-8](risk-8.md): an order that raced a kill got `stale_epoch`
- [risk-9](risk-9.md): after a day roll, orders for a moved account got no reply
- [rollback_loses_overflow](rollback_loses_overflow.md): A rollback before the activation lost the oldest order record
- [rolls-2](rolls-2.md): a batching FIX client got `stale_order` for every order of the new day
- [rolls-3](rolls-3.md): a FIX order that waited in a tunnel entered the next day
- [rolls-4](rolls-4.md): repeating a silent FIX client's reports blocked every other session
- [rolls-5](rolls-5.md): with whole seconds, a burst before the roll made the opening FIX orders stale
- [rolls-6](rolls-6.md): one slow engine made the opening FIX orders for other engines `market_closed`
- [rotation_step_ignores_paused_node](rotation_step_ignores_paused_node.md): `rotate-secret` took the next step while a paused node lacked the last
- [rule_change_renews_volatility_anchor](rule_change_renews_volatility_anchor.md): A change of the market collar renewed the volatility anchor
- [runbook-1](runbook-1.md): after two lost disks, `down` and `new-generation` refused each other's precondition
- [runbook-10](runbook-10.md): a commented-out row created an instrument
- [runbook-11](runbook-11.md): `audit list --account-id` omits the import that created the account
- [runbook-12](runbook-12.md): one corrupt block of a host's only sequencer replica fails that host's backup
- [runbook-2](runbook-2.md): step 6 of a new generation lost a confirmed kill
- [runbook-3](runbook-3.md): an applied kill or deposit exited with 1
- [runbook-4](runbook-4.md): a hung gateway blocked `restart` and `down`
- [runbook-6](runbook-6.md): a failed restore gave advice that could not work, and a full disk was reported as an I/O error
- [runbook-7](runbook-7.md): nodes of two releases exchanged packets over rings, and an intact replica recorded a divergence
- [runbook-8](runbook-8.md): an export could not resume once retention had removed its last row
- [runbook-9](runbook-9.md): `reload` exited with 0 and left a moved service running
- [scrub_destroys_only_copy](scrub_destroys_only_copy.md): The standby's scrub replaces the only intact copy of trades after a failed read
- [second_kill_crashes_engine_in_restatement](second_kill_crashes_engine_in_restatement.md): Two kills around a login during a halted auction crashed every replica of the engine
- [second_restore_gives_archive_to_other_firm](second_restore_gives_archive_to_other_firm.md): After two restores, a firm read another firm's archived orders
- [security_status_delays_fix_reports](security_status_delays_fix_reports.md): SecurityStatus delayed every FIX report by 9 s
- [seed-153810](seed-153810.md): a link that broke just after a slow period was relayed late
- [self_trade_starts_volatility_call](self_trade_starts_volatility_call.md): An order whose only match was forbidden started a volatility call
- [set_balance_counts_fill_twice](set_balance_counts_fill_twice.md): `set-balance` counts an order twice in the firm's credit
- [set_balance_retains_moved_order_twice](set_balance_retains_moved_order_twice.md): `set-balance` counts an order twice that moves between engines
- [set_firm_reads_every_login](set_firm_reads_every_login.md): `account set-firm` stalled all sequencer replicas for 270 ms at a million logins
- [set_firm_stalls_sequencer](set_firm_stalls_sequencer.md): `account set-firm` on chained logins stopped the market for 30 s
- [shed-after-drain](shed-after-drain.md): the C++ library refused orders for up to 250 ms after its backlog had drained
- [show_mixes_modes](show_mixes_modes.md): `account show` had a later sequence and balance beside an earlier mode and credit
- [sides-1](sides-1.md): a Mass Cancel from before End of Session canceled the other login's later orders
- [sides-2](sides-2.md): C++ `cancel_orders` directly after `move_to_gateway` left the other login's orders open
- [sides-3](sides-3.md): `log_out` missed a reverting Modify after an interrupted restatement
- [sides-4](sides-4.md): a confirmed Modify was sent again, and undid another login's Modify
- [sides-5](sides-5.md): an executed order was resolved as Not live after a gateway skipped a whole day
- [sides-6](sides-6.md): an expired order's cancel was applied to a later order with the same id and terms
- [sides-7](sides-7.md): `log_out` failed after a Modify with an undefined side
- [slow-disk-handover](slow-disk-handover.md): On a saturated shared disk, leaders handed over to backups that could not sync a view
- [slow_audit_disk_blocks_halt](slow_audit_disk_blocks_halt.md): With a slow or failed audit disk, a halt or limit was refused while trading continued
- [slow_backups_depose_healthy_leader](slow_backups_depose_healthy_leader.md): With both backups' rings full, the leader blamed its link and handed over
- [slow_disk_causes_false_violations](slow_disk_causes_false_violations.md): The checker reported orders and trades as lost while they waited for a slow disk
- [slow_disks_exceed_unsynced_bound](slow_disks_exceed_unsynced_bound.md): With slow disks, over 15 s and 48 MiB of acked orders were on no disk
- [slow_snapshot_readers_block_subscribers](slow_snapshot_readers_block_subscribers.md): Four slow snapshot readers kept subscribers from becoming current
- [slow_syncs_block_halt](slow_syncs_block_halt.md): With sequencer syncs of 2 s, no halt, suspension or limit took effect
- [slow_syncs_never_confirm_kill](slow_syncs_never_confirm_kill.md): With sequencer syncs of 6 s, a kill was never confirmed
- [slow_syncs_prevent_election](slow_syncs_prevent_election.md): With slow syncs, a group that had lost its leader elected none
- [split_to_eight_account_services](split_to_eight_account_services.md): Going from two account services to eight left half of the accounts unable to trade
- [stale_admin_node_omits_added_engine](stale_admin_node_omits_added_engine.md): an admin node that missed the restart after `add-engine` reported a negative `reserved`
- [stale_book_is_current_behind_socket_backlog](stale_book_is_current_behind_socket_backlog.md): a subscriber that polled once a second got an ever older book, which the library called current
- [stall-timeout](stall-timeout.md): the pause of one engine leader gave `unavailable` to orders that fitted
- [stamps-1](stamps-1.md): one start of an earlier release on upgraded data marked its replicas as diverged
- [stamps-2](stamps-2.md): an added engine let a replaced password resume
- [stamps-3](stamps-3.md): an engine that lacked a login's change overruled one that had it
- [stamps-4](stamps-4.md): on rings, an Accepted's timestamp could precede the order's send
- [standby-day-starts](standby-day-starts.md): a promoted cluster refused the export of an earlier day
- [standby-no-scrub](standby-no-scrub.md): The standby never verifies or repairs its copy
- [standby_skips_entries_after_read_error](standby_skips_entries_after_read_error.md): One failed read at a standby's restart drops confirmed actions
- [standby_stall_skips_feed_messages](standby_stall_skips_feed_messages.md): After a stall of the standby, no replica sent about 25 ms of the live feed
- [standby_status_ignores_audit_copy](standby_status_ignores_audit_copy.md): `standby status` passes while the audit record cannot be copied
- [standby_status_ignores_outdated_config](standby_status_ignores_outdated_config.md): `standby status` passes with an outdated `cluster.toml`
- [standby_stops_at_bad_sector](standby_stops_at_bad_sector.md): A standby with a bad sector in its log or checkpoint never follows again
- [standby_trims_its_current_day](standby_trims_its_current_day.md): A standby that catches up deletes the trades of its own current day
- [start_exits_after_failed_listing](start_exits_after_failed_listing.md): a replica exited if the first listing of its data directory failed
- [status-after-gateway-restart](status-after-gateway-restart.md): a restarted gateway reported halted instruments as trading
- [status-before-listen](status-before-listen.md): a test asked a gateway for its status before it listened
- [status-reports-silence-gateway](status-reports-silence-gateway.md): a market halt silences a gateway whose sessions subscribe to statuses
- [status_reports_false_link_faults](status_reports_false_link_faults.md): `cluster status` blamed the links of a replica whose group only lacked a quorum
- [stream-1](stream-1.md): the balance in an end marker included trades after its StreamSequence
- [stream-10](stream-10.md): a gateway with a delayed stream rejected an order that a confirmed deposit covered
- [stream-11](stream-11.md): reading the newest trades reported corruption on healthy disks
- [stream-3](stream-3.md): a cursor recovery dropped an execution of the current day and reported HistoryUnavailable
- [stream-5](stream-5.md): a login never completed if its executions were in a hole of the journal
- [stream-6](stream-6.md): full sequencer disks left a permanent hole in the trade journal
- [stream-7](stream-7.md): an account service was healthy with an empty disk, and a crash then blocked every login
- [stream-8](stream-8.md): a retention limit removed nothing on a full disk
- [stream-starvation](stream-starvation.md): at peak load on rings, a gateway that paused for 120 ms could refuse orders for as long as the load lasted
- [superseded-actions](superseded-actions.md): an older action undid a newer one
- [superseded-close](superseded-close.md): an earlier `day start` refused an emergency close
- [systemd_standby_is_not_promoted](systemd_standby_is_not_promoted.md): The documented promotion refuses a standby that ran under the shipped systemd unit
- [tests-under-stalls](tests-under-stalls.md): tests failed if a process stalled
- [timed_call_never_ends_in_new_generation](timed_call_never_ends_in_new_generation.md): A volatility call or a timed call never ends in a new generation
- [tls_partial_record_disables_timeout](tls_partial_record_disables_timeout.md): a FIX session that lost its link within a TLS record never timed out
- [tokens-1](tokens-1.md): one FIX login's fill was also a Trade of another login's lost order
- [tokens-2](tokens-2.md): an order sent to a paused FIX adapter before a day roll executed on the next day
- [tokens-3](tokens-3.md): after a late refusal of a Logon, a FIX application got each Trade twice
- [tools-1](tools-1.md): `add-gateway`, `add-admin` and `move` repointed other hosts' data directories
- [tools-10](tools-10.md): the runbook's "kill switches first" reinstated a killed account
- [tools-11](tools-11.md): `day show` gave `closed` with a sequence before the last trades of the day
- [tools-2](tools-2.md): editing a shared setting in cluster.toml broke every query of the running admin nodes
- [tools-3](tools-3.md): a reload applied settings other than addresses, and stopped trading
- [tools-4](tools-4.md): `cluster drain` never succeeded for a gateway with a stream gap
- [tools-6](tools-6.md): a cut-off gateway kept its sessions, because it never asked an added gateway
- [tools-9](tools-9.md): `new-generation` reported a deposed leader's uncommitted events as surviving
- [tools-paused-node](tools-paused-node.md): `new-generation` took a paused node for stopped
- [top_omits_account_while_other_engine_is_down](top_omits_account_while_other_engine_is_down.md): While an engine was down, `account top` omitted the accounts nearest their limit
- [totals-1](totals-1.md): the FIX adapter failed over between two heartbeats, and canceled an idle client's orders
- [trades-after-close](trades-after-close.md): trades followed the sequence of `day end` or of a kill
- [trimmed-journal](trimmed-journal.md): `journal log` printed nothing for an open order
- [unbound_order_closed_under_other_account](unbound_order_closed_under_other_account.md): An unbound account's open order was reported as Done for Day under another Account
- [unchanged-import-not-copied](unchanged-import-not-copied.md): an import that changed nothing was confirmed without the standby
- [unchanged-replace-label](unchanged-replace-label.md): the drop copy and a rebuild miss the ClOrdID of a FIX replace that changes nothing
- [unchanged_import_is_listed_as_oldest](unchanged_import_is_listed_as_oldest.md): `audit list` showed an import without changes as the oldest action
- [unconfigured-source](unconfigured-source.md): `new-generation` ignored the `--source` of a node that the config lacked
- [unfillable_orders_stall_engine](unfillable_orders_stall_engine.md): One account's unfillable fill-or-kill orders stalled an engine, and its own kill, for 40 s
- [unknown-account-queries](unknown-account-queries.md): the export of an unknown account was empty, with exit code 0
- [unordered-cells-and-bindings](unordered-cells-and-bindings.md): a delayed action undid an import's unchanged cell, a binding or an unbinding
- [unreachable_destination_starves_feed](unreachable_destination_starves_feed.md): One unicast destination that was off cost every subscriber 38% of the live feed
- [upgrade-edit-order](upgrade-edit-order.md): The upgrade steps had `cluster.toml` edited before the old executable stopped the nodes
- [upgrade_forgets_last_price](upgrade_forgets_last_price.md): The upgrade from 0.3.1 forgets the last trade prices
- [upgrades-1](upgrades-1.md): a stopped cluster that had lost a host had no documented way to start
- [upgrades-10](upgrades-10.md): `new-generation --genesis` installed another cluster's genesis
- [upgrades-12](upgrades-12.md): with a short timeout, a pending kill did not name the engine
- [upgrades-2](upgrades-2.md): the list of voided executions omitted those that other engine logs had
- [upgrades-3](upgrades-3.md): a rerun of the day roll granted the balances again in three cases
- [upgrades-4](upgrades-4.md): the copy that the upgrade steps prescribe omitted `genesis.bin`
- [upgrades-5](upgrades-5.md): a backup from before a new generation was refused as a `--source`
- [upgrades-6](upgrades-6.md): `journal trades` stopped at the end of a generation
- [upgrades-7](upgrades-7.md): a corrupt audit line of an earlier release was listed as valid
- [upgrades-8](upgrades-8.md): `cluster restart` could not apply a new admin token
- [upgrades-9](upgrades-9.md): a refused export named a void sequence, and left a file that blocked the next one
- [venue_retry_without_row_applies_twice](venue_retry_without_row_applies_twice.md): The venue's retry of a firm's lost transfer applied twice at a node without its audit row
- [verdicts-1](verdicts-1.md): an order that a resumed session's end marker omitted executes
- [verdicts-2](verdicts-2.md): an order for a moved account closed the whole plain session
- [verdicts-3](verdicts-3.md): a login directly after Login, Cancel and Logout drops that cancel
- [verdicts-4](verdicts-4.md): an order behind a login that is refused one of its accounts gets no reply
- [verdicts-5](verdicts-5.md): the later login gets End of Session after both gateways paused
- [verify-exit-code](verify-exit-code.md): `kestrel verify` exited with 0 for a history that failed `kestrel bench`
- [versions-1](versions-1.md): a pause before the open made the FIX adapter reject the opening orders
- [versions-2](versions-2.md): after an upgrade from 22a83c2, a resent FIX order executed twice
- [versions-3](versions-3.md): an order that waited in a paused FIX adapter's socket entered the next day
- [versions-4](versions-4.md): one corrupt engine log made a backup omit a confirmed trade
- [views-1](views-1.md): a grant's age revived an order whose login was dated too late
- [views-3](views-3.md): an order that waited in a running gateway's accept queue went live after it was declared dead
- [voided_execution_is_reported_complete](voided_execution_is_reported_complete.md): A client kept the executions that a restore had voided, without a notice
- [voided_move_hides_archived_orders](voided_move_hides_archived_orders.md): After a restore had voided a move, the new firm's archived orders were in no firm's export
- [waiting-login](waiting-login.md): a login that waited for its credentials took the account from a later login
- [walk-stops-at-hole](walk-stops-at-hole.md): a short or cursor replay ended at a hole that had only a login of the account
- [withdrawal_applies_after_account_left_firm](withdrawal_applies_after_account_left_firm.md): A firm's operator withdrew from an account that had left the firm
- [xfail-in-setup](xfail-in-setup.md): an expected failure came from the test's set-up

## Not a bug

- [departures-3](departures-3.md): a log of an unreleased build can fail every sequencer
- [exclusions-5](exclusions-5.md): a FIX Logon takes the login's accounts that the adapter does not trade
- [K35](K35.md): a confirmed kill may not be synced at the engines
- [proofs-1](proofs-1.md): a log of 85189ac with a numbered day start replays differently
- [rolls-1](rolls-1.md): the FIX adapter rejected every order on a cluster of 85189ac
- [views-5](views-5.md): an older executable's backup of a running newer cluster waits for minutes
