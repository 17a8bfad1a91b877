# Tests and checker rules that were replaced

The rewrite of the log, channels, stream and gateway replaced or deleted about 70 tests of release 0.1.0 and
changed several checker rules. A checker that is loosened until a seed passes proves nothing, so a model that
wrote none of those changes reviewed them. This is that model's review, not a person's. It read the difference in
`tests` and `tools/checker`, and compared the lists of test and mutant names. No mutant was deleted. It read the
re-anchored mutants, but did not run them.

## Weaker, and restored

| Change | What it would have missed | Now |
|---|---|---|
| A new band excuses a missing order | One lowest and one highest band covered all instruments. After a halt of a cheap instrument, no lost buy of a dearer one was reported (P4) | Only the order's own instrument counts: `BandExplainsOnlyItsInstrumentsOrdersOutsideIt` |
| A day order's cancel `K` is not credited to its request | A wrong refusal behind a sell that stopped at its reserve price | Credited in a history that sets no band: `CancelAtTheReservePriceIsCredited` |
| In the simulator, a backup's status ends a silence | An approval before the events that this status announced (P5) | They are required. 1,500 runs passed |
| 26 tests of the old journal were deleted with it | One replica's loss or mixture of entries after a truncation, crash or power loss. The group tests hide it, because peers repair it | `LogStorePropertyTest` compares the new store with a model. 4,500 runs of 1,000 steps found no defect |
| `FailedSyncIsNeverRetriedAsSuccess` was deleted | The log now repeats a failed write, but the simulated disk kept the failed pages dirty. A store that only repeated the sync passed `LogStorePropertyTest` | The simulated disk marks them clean, as Linux does, and that store fails |
| The CRC32C check value, an unknown segment version and zeros inside a segment lost their tests | A changed stored format; an overwritten newer log; a verification that passes | One test each |
| Two tests no longer kill an unknown account | Its refusal | One line in the kill switch's test |

A wrong guess: the model test first failed at seed 0. Its ring had 8 KiB, which is below the store's minimum.

## Weaker, and left so

| Change | Reason | What remains unchecked |
|---|---|---|
| A replace's trade does not prove that lower ids were approved | A reducing replace may overtake held orders | An excess stays open until a later order trades, so a deposit in between excuses it. The simulator's exposure check is exact |
| A band or a cancel `K` is judged against every band of the history | An engine may apply a band after an order that was sent later, and both causes share the reason `K` | A lost order outside an earlier band of its instrument; that wrong refusal in a history with bands |
| "Entered a second time" and late executions' terms are skipped for reused ids | Late evidence may be of an earlier day's order. Release 0.1.0 never reused an id | Those ids, outside the simulator, whose own check knows the day |
| `BackupWaitsForItsBackfillIfOnlyTheLeaderHasTheEvents` now expects an install | A replica with nothing to discard removes no copy, and is unhealthy until its backfill | The waiting case is tested on the stream server, but not through a replica |
| The ring test no longer stops a producer within a write | A write is now one call | Only `SurvivesPausedAndKilledProducers` interrupts one |
| The audit lets a reducing replace overtake | The protocol now says so | Nothing else may overtake |

## As strict

| Change | Judgment |
|---|---|
| Refusals are judged in request order | The old rule was wrong: it credited later cancels that were answered first. A test has a right and a wrong refusal in that case |
| Executions count at the trade price | Stricter. The old rule excused refusals after a price improvement |
| The simulator's wrong refusals behind a replace | Fixed in the gateway's bound. No checker rule changed for them |
| A day's ids restart after the reports that precede the end marker | The checker took a new order for a resend. It skips nothing |
| The checker's backlog test | The same 40,000 orders and findings, now across a thread |
| Two overload tests send 1.2 times as many orders | The limits are in bytes, and an Enter shrank from 48 to 40 |
| The sell's surplus is 80, not 60 | Its execution now releases the price improvement |
| The ground truth allows an id on a later day | The same client order id, or the same day, is still a violation |
| Evicted transfers are refused | Ids are now exact. Repeats are checked after 110,000 requests, and `RequestLogTest` bounds the state |
| A killed account can withdraw | Intended. The test adds a refusal at 0.0001 too much, and the simulator requires a confirmed kill |
| A kill first answers `kUnconfirmed` | The final status still needs every engine |
| Fuzz seeds skip simulations that may block | Their histories have no end record. They are inputs, not checks |
| FIX: Reject (3) for a missing ClOrdID or a malformed number | FIX 4.4 makes these session errors. The test also checks the tag |
| FIX: OrderID format, schema version, scope by trading day | Intended, with exact expectations |
| FIX: the load client accepts Restated | Only while a replace is pending, and its quantities are still checked |
| Background load accepts `expired` | It is a new temporary reject |
| Recovery time is measured with a pause, not a crash | A crash no longer waits for the timeout under test |
| The upgrade cancels one stored order | It rests outside its band. The test names exactly that order |
| Channel tests | The same message counts and byte bounds, with one more leader crash |
| Commit time marks | `CommitTimesFollowTheLogAcrossClientsAndRepairs` checks the promise instead of the encoding |
| A new leader's tail, the repair limit, the replay limit and the scrub | Changed on purpose. Each has a test of the new rule |
| The pinned layout shares two CPUs among backups | Intended. Every CPU still has exactly one purpose |
| Pacer and write schedule tests | Deleted with the code. They held no safety property |

## The audit after these changes

`scripts/audit` gained Modify, plain clients, restrictions, limits, bands, and the order of timestamps and stream
sequences. Two runs of all 25 faults, on a busy machine, had no violation and no wrong refusal.

| Cluster | Background orders/s | Audited requests | Rule checks |
|---|---|---|---|
| UDP, `replicated` | 20,000 | 51,949 | 274,171 |
| Rings, `fsync`, partitioned fan-out | 5,000 | 53,607 | 301,767 |

Earlier runs failed two of its rules, and both rules were wrong. The new rule for plain clients expected executions
in the export's order, but live ones may precede the replay; it now requires each exactly once. An old rule took
every debug packet for a malformed request; it now allows the one that closes a delayed login.

## A second check

Another model reviewed the later changes. Three remain weaker than what they replaced:

- After a day roll, the checker exempts too many order ids from "entered a second time".
- The audit no longer checks that a plain client's executions are restated oldest first.
- The audit's rule for a reducing replace compares the original quantity, not the open one.

Its audit of 420 s found one violation in about 2.4 million checks. Before the end marker, a live execution overtook one
that waited behind a partly filled order's restatement. Later executions now wait too.

The channel fault tests had lost half their seeds and their default timeout. They pass with both restored.

## Request order at the gateway

| Test | Change |
|---|---|
| `AtLimitTest` | **Weaker, as a cost of [K10](bugs/K10.md).** The latency limits of the seven shapes with Replaces rose from 3 or 10 ms to between 30 and 170 ms, the drain from 20 to 200 ms, and one shape needs 900 rejects instead of 1,000. The workload, seed and refusal checks are unchanged |
| `TakeoverTest.DelayedFenceBlocksOrdersButNotCancelsAtOtherEngines` | It expected a Mass Cancel that was applied and then rejected. The outcomes are stricter, but that cancel now comes after 250 ms ([risk-15](bugs/risk-15.md)) |
| `HoldTest.OnlyAReplaceThatReducesItsOrderOvertakesAHeldOrder`, `OrderWaitsForExactlyTheGapsThatWereKnownWhenItArrived` | They required the overtaking of K10 and the approval of K11. Their replacements have the same input |
| `KillSwitchTest.SessionSurvivesKillThatReachesTheEngineFirst`, `SessionThatGotNoCursorIsClosedOnReinstatement` | They required the wrong answers of risk-8 and risk-11. See `KilledLoginTest` |
| `DayRollTest.GatewayThatLagsBehindTheRoll...` | It required the delayed cancel of history-12 |

## Changes since 22a83c2

These verdicts are model-labelled, by a model that wrote none of the changes. It read every hunk that changes or removes
a line of an existing test, mutant, audit rule or simulator check. No seed was changed, but new requests and faults make
the simulator's and the audit's seeds draw other traffic.

### Weaker, and restored

| Change | What it would have missed | Now |
|---|---|---|
| The mutant `approve_earlier_request_during_gap` was deleted with the code that it patched | A simulator that no longer sees [K11](bugs/K11.md) | Written again for the new code |
| `OrderOfAnAbandonedLoginStaysDead` and `SequencerChannelResetClosesOnlySessionsWithGrantsInDoubt` exempt barrier requests from their fault, because a login now needs one | A fault of the whole link | Each has a second test with the earlier fault. Both pass |
| `RetainsTheCurrentDayAndIgnoresAServiceThatStaysDown` required the defect of [K12](bugs/K12.md) | The release after 10 minutes, which remains with three services | `RetentionIgnoresAThirdServiceOnlyWhileTwoOthersRun` |
| The simulator accepted any balance answer without an epoch, and then skipped its exposure check | An owner that omits the epoch | Only for an account that has been killed |

### Weaker, and left so

| Change | Reason |
|---|---|
| `AtLimitTest`, above | No Replace may overtake, and its release counts only once the engine has confirmed it, so the old limits and the right outcomes exclude each other. The simulated maxima are 2, 61, 37, 21, 20, 20, 30 and 150 ms, and no limit is over 1.55 times its maximum. `replaces` has 952 rejects |
| `DelayedFenceBlocksOrdersButNotCancelsAtOtherEngines` waits 250 ms for a Mass Cancel | The cost of risk-15. A Cancel must still take effect at once |
| `CancelOfALiveOrderDoesNotWaitOutALogin` allows its first Cancel 310 ms instead of 60 | The cost of [login-is-no-outage](bugs/login-is-no-outage.md): the earlier limit required the refusal of orders in an ordinary leader change. The reports and their order are still exact |
| `WaitsForASlowReplicaThatRetainsMoreButNotForAStoppedOne` allows 2.3 s instead of 2 | A second read now waits for the stopped replica too. The limit follows from those two timeouts, and the result is the same |
| Four FIX tests skip if their fault misses its moment | They cannot fail then. A defect that always caused that skip would show only in the count of skips |

### As strict, or stricter

| Change | Judgment |
|---|---|
| The other tests of "Request order at the gateway", and `NoRequestCrossesTheRoll` | They had required a defect. Their expectations are still exact. `GatewayThatLagsBehindTheRoll...` starts its login before the roll, because a later one waits for the stream |
| The audit's rules for overtaking, plain clients and killed logins | Stricter, and each has a corrupted record |
| The simulator's P5 and plain client | Stricter: no approval in any gap, and no exemption for a killed account. `sim_approvals_during_later_gap` counted what is now a violation. A late status reply of the leader no longer counts as an answer, and every approval needs a timely one |
| The simulator ignores `stale_epoch` for UserRefNum 0 | It reports a move, and answers no request |
| Nine mutants have new anchors | Each seeds the same defect, and names the same checks |
| `test_import_stays_atomic_when_a_node_dies_in_its_middle` also cuts off the second admin node | The command now moves there before the kill, which would end the import too early. The assertions are the same |
| `test_action_that_commits_as_its_admin_node_crashes_applies_once` sorts the audit records | It now requires the true outcome instead of `unknown`. That record is written later, so the earlier order failed when it was tried. `test_audit_record.py` tests the order |
| `test_tshark.py` permits debug packets | Exactly one for each login |
| Stored data and FIX migration | The same assertions, for two releases |
| Schema version 3, `AccountQuery{3}`, the fuzzer's last message kind, `write_config` | They follow a constant or a function |
| `ResumeWithoutSequencerCanCancelAndEndsIfItsPasswordWasReset` and the expected failure of journals-4 also cut off the account services | Their earlier fault now has a better outcome, which `ResumeWithoutSequencerWaitsIfAnAccountServiceHasSeenItsLoginChange` requires |
| `test_reports_wait_for_a_logon_that_the_client_accepts` | It replaces a test of repeated restatements. The client must still get each report once, now also from an old copy of the state |
| `test_lost_order_is_not_taken_for_an_ouch_order_with_its_number` | The earlier cases are unchanged. With equal terms it requires `outcome_unknown` and no fill |
| `test_average_price_is_zero_while_a_price_is_unknown` became a unit test | Its scenario now has every price, and a cluster test requires the true average |
| Two FIX tests send their sells in batches of 100 | The sells only prepare the reports. Their number and the assertions are the same |
| The expected failures of K13, K17 and stream-9 pass | Each has the same or more assertions. What remains of K13 and K17 has a new expected failure |
| Backdated FIX messages, consecutive epochs in `StreamFixture`, generations without totals | They keep each test on its earlier path, with the same assertions |
| `test_last_copy_of_a_roles_data_does_not_move` and `FailedCheckpointIsRepeatedWhileTheGroupServes` | They stand for two testers' scripts whose set-up no longer applied at 22a83c2. Only the tests were read: each injects that fault and checks the outcome |

The reviewer made four changes of its own: the simulator's [wait for an isolated gateway](bugs/isolated-gateway-wait.md), the
seed of the fuzz target `packet_trailer`, the checker's rule for a [late restatement](bugs/late-restatement.md), and a
[flaky test](bugs/flaky-snapshot-count.md). Another model read the first two, and judged them as strict.

Model testers who wrote none of them judged the last changes by reading:

| Change | Judgment |
|---|---|
| `test_export_spans_pages_and_both_formats_agree` requires an error beyond the stream | As strict, and it pins the boundary |
| Four calls of `new-generation` pass `--generation=1` | As strict for the data. They no longer show that the released command works on released data; the changelog has that step |
| K13's expected failure removes the markers | As strict; it models another machine |
| `WaitingLoginTakesTheAccountOnlyFromAnEarlierLogin` requires End of Session, and `GatewayThatLagsBehindTheRoll...` uses `IFEPOCH` | As strict |
| `LoginThatHasWaitedYieldsToALaterOne` uses two gateways | Narrower. `EveryEarlierLoginGetsEndOfSession` covers one gateway |
| `test_lost_actions.py` replaces the test of repeated kills | Stricter on outcomes. Its check that the actions were lost had gone, and was restored |

## Changes since 452669b

Model testers that wrote none of the changes judged them from the differences.

| Change | Judgment |
|---|---|
| The tests of K8, monotonic-step, runbook-11 and runbook-12 lose their marks, and the simulator checks each ack's time | Stricter |
| `ConfirmationPastTheQueuesEndStopsTheGroup` counts the entry's stamp, and `test_refusal_waits_for_a_release_in_transit` waits for one more operation | As strict |
| `ResumeWithoutSequencerWaitsIfAnEngineHasItsLoginChange` replaces the test of the account services' veto | Weaker: no two nodes disagreed. `OneEngineWithALoginChangeVetoesAResume` restores that |
| `test_ids_may_restart_only_if_no_request_crosses_the_open` has an unanswered order | As strict; the old form required initiators-7 |
| K15's test requires that the rerun's `day start` is refused, not its `day end` | Weaker, as that fix's cost says: a second close on one day must stay possible |
| Four testers' scripts that start two days without naming them now fail in their set-up | Copies that name the day pass |
| `test_power_loss_under_load_splits_no_match` replaces one of those scripts | The same fault and assertion, in 20 rounds instead of up to 40 |
| Three FIX tests lost a case or their trigger when the day's start time was stored | Weaker. The case is back, and two new tests have the trigger |
| The simulator's `limit_checker.cpp` counts messages before a raised limit against the larger bucket | As strict for a constant or lowered limit; looser after a raise than records-5 requires. `LimitCheckerTest` now pins the reviewer's bound |
| `check-mutants` runs each seed in its own process | As strict for detection. A seed that crashes a mutant no longer fails the run |
| `SupersededAccountTest` replaces the expected failure of arrivals-5 | Stricter. Like the old one, it accepts any wrong answer as the expected failure |

## Changes since 1d88627

A model that wrote none of the changes read the differences in `tests`, `clients/python/tests`, `tools/checker`, `models`
and `scripts`. No mutant or model case was deleted, and no seed count or recorded digest changed. It read the
re-anchored mutants, but did not run them. No restored test found a defect in the product.

A wrong verdict: it accepted the deletion of the libraries' exclusion lists and their tests, because the sequencer refuses
such a reconnect. A new generation has no login records, as a model tester showed. The lists are back, with tests.

### Weaker, and restored

| Change | What it would have missed | Now |
|---|---|---|
| The fuzzer's finding `restated-order-id-zero` has no grant packet | Its crash: the client stopped at the login, so the input passed without the fix | A shorter input with a grant, which crashes without the fix. Adding grants to the old one did not suffice |
| FIX flow control moved to simulated time, with 5,000 Trades and 4,000 requests | Defects of the larger backlogs | 8,000 of each, and the cluster test with 80,000 repeated Trades |
| The FIX adapter was paused only in the simulator | An event loop that takes its own pause for silence or clock skew | `test_pause_of_the_adapter_counts_as_neither_silence_nor_clock_skew` |
| No order followed the one that waits in the socket across a roll, and any refusal was allowed afterwards | A later order that confirms the day of an earlier one; a stale order after the Logon answer | That case, the allowed reasons, and an immediate New |
| The test of rolls-2 was deleted | A client whose input never drains, and stays unconfirmed | Unchanged |
| The test of clock-offset-overflow was deleted | An overflow in the age of a resend | `TimesCenturiesApartDoNotOverflowTheAgeOfAResend` |
| The tests of a band's cancel expect `D` | A stored log that replays with `D` instead of `K` | `NewBandOfEarlierRulesCancelsWithTheReservePriceReason` |
| No backup was restored beside its spool | A kill that is recorded twice | The case `backup-and-spool` |

### Weaker, because the rule changed

| Change | What holds instead |
|---|---|
| A plain login that still waits may take the account from a later one | A closed or lower-numbered login never does, and one after another's Login Accepted wins. The simulator and the audit check this on every history |
| An early order of overlapping logins gets `unavailable`, where the later login's was accepted | It is never live, the session stays open, and a login without a conflict keeps its order |
| The history checker lets no other session's end marker close an early order | The simulator requires a conflict if another login began after its arrival. The libraries send no early orders, so the bench's check is unchanged |
| `ClientView` accepts Unknown for a live order | Only if it was unanswered, the grant shows another client, and Open follows at once |
| A filter of an interrupted takeover cancels nothing | It selects no later order, and `log_out` fails |
| A moved account that the client does not use allows the automatic return | The return is a reconnect, which excludes that account |
| A FIX order after a roll is refused until the Heartbeat, or before the Logon answer in the day's first 120 s | No order from before the close enters, with any clock, and none after the Heartbeat is stale |
| A FIX resend that may be a duplicate frees its ClOrdID only if it precedes the open by 1 s, or by 2 s with whole seconds. Its test's age rose from 1–2 s to 3 s | The margin is safe for an order in transit at the open. A new case has 1.5 s, with milliseconds |
| FIX tests acknowledge their reports before a crash | Others require that each unacknowledged report repeats |
| After seeds 289 and 2000 failed, the FIX simulation opens a day as an admin node does | Its earlier open was that of release 0.2.0. The failure is real on such a day, after a gateway restart and a clock step, and no test covers it |
| K5's test expects `history_unavailable` | The loss remains, and is reported |

### As strict or stricter

| Change | Judgment |
|---|---|
| `released_log_test` hashes a flattened state | The digests are the recorded ones, and those of 1d88627 preceded the format change. Every seventh state must also convert back exactly |
| Cancels at the reserve price are credited in histories with bands | Stricter: a band now has its own reason |
| The history checker no longer gives an earlier day's execution to another client's order with its id | It removes a false finding; the execution is still checked against its trade |
| It also waits for a marker without a rejected early order before it fixes a day's first id | As strict for a history without early orders |
| `test_status_names_the_node_whose_links_are_broken` waits for the gateway's gauge | As strict. Each end has a gauge, and `status` shows the first, so the old order was no promise |
| After seed 185 failed, the FIX checker judges a repeat by its latest copy | As strict as the rule: an answer covers only what preceded its TestRequest. A repeat after an acknowledged copy still fails |
| The login checker needs no decision of the sequencer for an excluded account | As strict: only the client's own packet excludes, and a grant still needs its decision |
| `vote_after_power_loss` has a second substitution against a crash | As strict: it must still fail P4, at a seed that passes without it |
| Late logins are modelled by unread input instead of ages; `SupersededAccountTest` and `RefusedAccountTest` use a refused reconnect | The same assertions |
| Unnamed day commands, the kill's row, refused FIX Logons, and the expected failures that now pass | Stricter |
| The simulator and the audit draw new faults and logins | Every earlier required counter is still required |
| `scripts/test` runs in stages | It runs every earlier check, and the ASan unit tests. The four disabled clang-tidy checks were not in version 19's `bugprone-*` |
| Passes of the models, clang-tidy and the mutants are cached | Each key has the script, commands, sources, generated files and Debian packages. No test result of `scripts/test` is cached |

## Changes since a2642da

A model that wrote none of the changes read the differences in `tests`, `tools/checker` and `docs/guarantees.md`. No mutant,
model case or required counter was deleted. It read the re-anchored mutants, but did not run them. Each restored check has a test
that fails without it, and none found a defect in the product.

### Weaker, and restored

| Change | What it would have missed | Now |
|---|---|---|
| A cancel before the end marker dated a restatement by the previous session's grant | Restated orders above any withdrawal since that grant (P1). Its test had such a history, and no kill | The first grant after that one counts, which is the login's own unless others intervened |
| One set balance ended the checks of `filled` and of balance answers for that account | Any later excess, also after the balance was restored (P1) | They allow only the amount by which set balances have lowered it |
| It also ended the exposure check of replaces and restatements | An exposure above every balance that the account ever had (P1) | That is their bound in a history from genesis |
| One firm's kill excused every missing order of every account from then on | A lost order (P4) | Only orders sent before the reinstatement. Other firms' orders are still excused until then |
| The migration's tests had kills and errors, but no power loss | A missing sync | `test_each_step_is_synced_before_the_next_one_begins` checks the system calls. It opens no torn state, as the deleted tests did |

### Weaker, and left so

| Change | What is lost |
|---|---|
| After a set mode, or in net mode, `filled` and `reserved` are not compared with the balance | The check without a client's reports. The net exposure check needs all executions, and skips an account with several clients |
| The next request with the id of an [abandoned early order](bugs/abandoned-early-order.md) is ambiguous | That one request's checks of terms, double entry and refusal. The simulator's own checks still cover it |
| `BackfillsHoleAfterCheckpointInstallWhileEventsContinue` drops the file copies | That a copy in progress delays no checkpoint |
| A simulated disk stall spares the queue that allocates the marker | Only three unit tests stop that queue, and no random run does |
| A crashed group of format 1 is tested as one replica's status | Its migration as a group |
| The migration's test asserts the gateway's closed channel, not the service's callback | That the close applies cancel on disconnect |
| P4 in `replicated` mode | A stall can leave 15 s of acked orders unsynced, where a full ring of 32 MiB refused orders. Power loss on two replicas then loses more |
| K36 and a remainder of fix-gateway-clock are inherent limits, not known issues | No promise that held before |

### As strict

| Change | Judgment |
|---|---|
| Seed 915 was a false alarm | The abandoned login began 1.7 ms after the other client's grant, so it was the later one, and P4 covers no order that precedes Login Accepted. The other client was told that its own order was not live. The seed fails only before a rebase; there the fix makes it pass with the same traffic digest |
| `LeaderWithAStalledDiskResigns` has more load and 0.9 s | The same assertions, in less time. `SlowLeaderTest` covers a hung disk whose ring can grow |
| The libraries' rounds advance to the poll deadline | A new test bounds each delay |
| An account lookup may return 4,352 events, not 512 | The new design's bound. The test fails without the limit |
| Supported policies are skipped, and `PriceType` is the unsupported option | The list is explicit, and every other value is still rejected |
| The simulated listener allows a close inside `on_writable` | As `TcpServer::serve_connection` does. It skips no event of an open connection |
| The simulator's P1 is split, and the audit has net accounts | The same bound for a gross account without a set balance |
| A 64k disk for the backup, the log's size from its summary, a wait for a written offset, the action clock, new columns | The same assertions |
| `test_bad_input.py` replaces its market price, cross `O` and minimum quantity, which are now supported | Each old reject reason keeps a row with a value that is still invalid |
| `keep_surplus_after_auction` must fail `liveness` and `history`, not `P3` | Those are the checks of `reserved`. The simulator's `P3` covers only `balance` and `filled` |
| The simulator's P1 no longer waits for a mode switch's confirmation | Stricter |
| The FIX test of statuses passes `--security-status` | The same assertions |

### The mutant `log_duplicate_messages`

It logged duplicates at every group. After other changes had moved the seeds' draws, seed 53 repeated a withdrawal decision, and the
gateway's assertion ended the run before the `protocol` check could fail. The mutant now acts at engines alone, with the same check
and seeds, and is caught at seed 96. An independent model judged that weaker, since no mutant then covered the sequencer. As it
proposed, `log_duplicate_sequencer_messages` does so, without withdrawal decisions; seed 115 catches it.

## Changes since e88c0fa

A model reviewer that wrote none of the changes read the differences in `tests`, `tools/checker`, `tools/bench`, `models` and
`docs/guarantees.md`. No mutant, model case or required counter was deleted. It ran only the simulator and three mutants.

### Weaker, and restored

| Change | What it would have missed | Now |
|---|---|---|
| With an unpublished break, the simulator skipped the firm rule for the account's `CreditRetained` | Any excess, of any firm, which then became that firm's bound (P1) | Only a net account's own firm may rise, by the value of its unpublished breaks, once. The mutant `retain_break_value_twice` fails at seed 36 |

### Weaker, and left so

| Change | What is lost |
|---|---|
| `LeaderStaysAfterABriefLossOfAllItsInput` has `leader_timeout` 150 ms, not 50 | A leader must now stay through one timeout without input, not three. The product changed: the old test contradicts a failover within 100 ms. The new one is three heartbeats from the limit, and a second test bounds the other side |
| `LeaderRepairsWhenNoBackupAnswers` waits up to 250 ms more | An account service's prompt change of source, whose timeout rose from 10 to 100 ms. The counts are still exact |
| The bench waits up to 20 s for executions, not 300 ms | A late execution is neither a failure nor reported. A lost one still fails P3. The wait followed one P3 report at 10M orders/s, whose cause is unproven |
| The checker treats a net account's break as a set limit | No history shows the confirmation. New orders have the earlier limit until a balance answer shows that the gateway has the break; replaces and restatements keep it. The amount is exact |
| The guarantee that a Mass Cancel takes effect at one log position has exceptions | It [did not hold before](bugs/mass-cancel-split.md) either. The bug stays open |
| `fill_sequencer_log` trades in batches too small to pack | The log has its former size, but these backup, generation and corruption tests no longer ensure that it has the packed entries of a busy cluster |
| `RawSession` always requests breaks in its restatement | Most cluster tests no longer send the query of a 0.3.1 client |

### As strict

| Change | Judgment |
|---|---|
| The simulator's P1 and position rule exclude a break's increase | Exactly its value, on the opposite side. For an order, only until its engine applies the break's event, which must precede the confirmation; for an account's use and a withdrawal, only until it is published |
| `credit.pml` has breaks | The earlier scenarios have the same assertions. The new ones omit credit moves, and stream events during a fence |
| The K21 test has no timing, and 50,000 orders for 200,000 | It was a non-strict expected failure, which could not fail. `BookJobsTest` asserts the interleaving. No test bounds a bystander's delay |
| `PartlyFilledGapStaysOpenThroughOutageAndThenCloses` loses 400 events | The gap must exceed one datagram. The same limits |
| The checker is pipelined, and a sequencer replica checks the whole stream for shard 0 | Every rule remains. A failed request or two failed replicas give a source error, which fails the bench. Remote engine logs were skipped before, and are now checked |
| `CommitTime` is read after each command of a backlog | It is read after the commit and the accept, as accept latency is defined. Figures from before and after differ in method, by about 0.2 points of the share over 20 µs |
| `excess_share` comes from a sample of all orders | The same definition, with fewer slow samples |
| The bench's sessions fail over after three heartbeat intervals, and poll on every tick while they reconnect | 300 ms by default, as before. The second change removes the load generator's own delay from recovery times, so earlier ones are not comparable |
| Credit sums have 128 bits; each account service shard limits its own data loss; the engine count left the shared settings | A false alarm removed; more faults allowed; `test_gateway_without_an_added_engine_stops_at_the_open` replaces the case |
| The admin token's tests, the import limit, poll counts, the CPU layout and two re-anchored mutants | The same assertions for the new behavior |
| `order_export_has_every_report` exempts the gateway's own Canceled `Z` for a resend | The rule was wrong: no engine makes that report. Two sessions must have sent the order, the export must show it executed and closed, and the quantity must be its exact remainder. A model tester reviewed a version that required the other session to be the first sender, which the failing record refuted |

## Restored, and reviewed, for 0.4.0

A model tester that wrote none of these changes restored three that were left weaker above, and read two that had no review.

| Change | Now |
|---|---|
| `fill_sequencer_log` | One sweep in eight has the eight trades from which they are packed |
| `RawSession`'s restatement | It sends the query of 0.3.1, unless a test breaks that session's trades |
| `LeaderRepairsWhenNoBackupAnswers` | The gateway's repair is bounded by 10 ms, and takes 6.1. With MoldUDP64 fan-out, nothing waits any longer. An account service has two push timeouts, 200 ms, and takes 186 |
| The exemption in `order_export_has_every_report` (19a6ac71, b1747bd8) | As strict. A missing row of an engine's Canceled `Z` leaves its order open in the export, so it is not exempt. No defective record lacked a cancel, and one now does |
| The order of a login's bindings (5b7903c5) | Right, and its tests only add. On a cluster, an import's unchanged binding superseded an earlier unbinding, and an unbinding superseded both an earlier import and the whole of an earlier binding of two accounts |

The same tester changed two tests after the [run on two cores](release-check.md#two-cores).

| Change | Why it is as strict |
|---|---|
| `test_backup_of_a_stopped_cluster_fails_on_a_corrupt_journal` trades until the logs are trimmed | The trim is its set-up. It still requires the backup's exact sequence, and the same failure |
| `test_market_maker_program_cancels_its_quotes_at_an_interrupt` resets SIGINT's action in the program | The same assertions |

## Changes since cced27b1

A model reviewer that wrote none of the changes read the differences through 70d273af in `tests`, `tools/checker`, `tools/bench`, `tools/cluster`, `models` and
`docs/guarantees.md`. No mutant, model case or required counter was deleted. It ran none of the simulator's mutants, and no model.

### Weaker, and restored

| Change | What it would have missed | Now |
|---|---|---|
| The history checker knew no engine set after generation 0's genesis | A missing first fence of any account in a later generation (P2) | It reads the sets from each generation's genesis, and a history records them. Four unit tests cover the rule, which had none |
| `Node.send_request` replaced invalid UTF-8 in every response (undeclared) | Corrupt text from any route | Only a response of a binary type is not decoded |
| P2 no longer said that a new owner waits for every fence | | It does, for the engines of the account's set |
| The limit on abandoned takeovers covered any delay | | It again needs a delayed login and a delayed close |

### Weaker, and left so

| Change | Why |
|---|---|
| In a history that starts after genesis, an engine whose log has no owner of an account needs no fence until the stream shows the set | No grant names its set, and the checker reads no snapshot. It affects only `bench --config` on a stream that is too long to replay |
| In a gap, a Mass Cancel waits at an engine for a held order that it selects, so `SilentStreamRefusesOrdersButNotCancels` moved an order to the other engine | That keeps it at one log position. `DoesNotWaitOutAGapBehindAnOrderThatItSelects` bounds the former case by 60 ms. P5 said that all cancels pass, and now names the exception |
| The limit on FIX resends covers more clock steps | They are those that `src/fix/README.md` lists |
| The bench's 20 s for executions start after the checker has caught up | A lost execution still fails. `execution_delay_ms` shows a late one |
| `log_duplicate_messages` spares the sequencer's segments | The smaller defect is no easier to catch, but no mutant now repeats a command at an engine |
| Two more suppressions in `tsan.supp` | Each names one function of the standard library. The second can hide only a race in `std::ctype` |

### As strict

| Change | Judgment |
|---|---|
| The simulator's P2 exempts an engine outside the epoch's set | That engine must reject every earlier epoch whose set had it, and the model engine accepts no order outside the set. An account with all engines has the former rule |
| The history checker's P2 does likewise, and accepts a late fence with a removal's epoch | That fence gives no owner, so an ack under it is a violation. An earlier owner at any engine is one too |
| Two tests expect a Mass Cancel's `X` after its cancels; four expected failures became passing tests | The same or more assertions |
| Restores run `market resume` | The assertions remain, and `test_restore_on_new_hosts_starts_halted` requires the halt. Four comparisons of the audit record skip the resume, which would add a row |
| Engine sets, a standby, and FIX accounts and amendments change what the seeds draw | The same seeds and required counters, and more of the latter. No fault was removed, and `--fault random` draws from the same list |
| FIX tests send Account; the connection limit's test; the grant's fourth field, also in the audit's defect | The same assertions for the new protocol |
| The corrupt journal's test, the interrupt's test and the test of two checkers | Only their set-up changed |
| `replication.pml` has `HAS_OLD_DISKS` | Its default keeps the former faults |

### The benchmark

The workload, its bursts, the warm-up and the start of accept latency did not change. The percentiles cover every accepted new order. One stamp changed:
the last command of a poll gets its `CommitTime` after its apply, as the others did, and no longer at the flush. It still follows the commit and the accept.
The difference was not measured.

`--check after` gives the same messages and records to the same rules. It orders the logs and the requests by a sample of the commit positions every 20 ms.
Gateways with temporary defects ran for 3 s on `small`, with equal seeds in both modes:

| Defect | Orders/s | Findings with `during` | With `after` |
|---|---|---|---|
| None | 40,000 | 0, and no skipped check | 0, and no skipped check |
| Each gateway omits the amount of one trade report | 40,000 | 11, of P3 | 19, of P3 |
| Each gateway acks one order at a wrong price | 40,000 | 4, of P4 and the protocol | 4, likewise |
| A gateway refuses without waiting for releases | 40,000; three runs at 100,000 | 0; 1, 6, 2 wrong refusals | 2; 5, 7, 3 |

The layout with 8 gateways and 6 engines meets the definition of `pinned` from 29 CPUs on, by the placement's arithmetic. With 15 to 28, nodes of the order path
share CPUs, and with fewer none is pinned. Only a bench with ring clients and a deferred check uses it. For 60 s at 3M orders/s, that needs 47 GB of free memory
and 21 GB of disk. With less, the bench says so and runs 9 gateways and 4 engines beside the checker. Fault runs, `cluster init` and 6M orders/s have other layouts.
