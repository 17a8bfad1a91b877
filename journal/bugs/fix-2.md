# fix-2: another client's execution was reported as a trade of a FIX order

Status: fixed. leads-11 and leads-21 had the same cause.

Found by: a model tester.

Symptom: A buy of 10 at 95 was reported filled by a sell of 500 of another symbol. An order that was lost with its
gateway, and entered again through OUCH, was reported filled too. A missed execution of a 0.1.0 order had the date of
the logon.

Cause: A restated execution had only its UserRefNum and a time of day. Other days, generations and clients reuse the
number.

Fix: Executions that are restated from a cursor carry Symbol, Side, ExecutionTime, AccountEpoch and, if the gateway saw
its bounds, TradingDay. Each stored order has its day and generation, and a unique OUCH ClOrdID, which identifies it
while it is open. For a closed order, the epochs show whether another client can have had the account before the
execution. If so, and the number can have been reused, the adapter reports `unknown_execution` and `outcome_unknown`.
The adapter cannot count its own logins, because an unanswered one may or may not have taken an epoch: counting them
hid other clients (drains-2.md), and not counting them hid its own fills (adapter-2.md). So each login has a client
token, and the sequencer records since which epoch only that token has had the account. A database without an epoch
proves nothing, and gets `outcome_unknown`.
An exact answer would need the ClOrdID in each trade
report, whose 40 bytes are full. Reserving numbers ahead at an engine was rejected, because it would hide an old state
directory.

Test: `test_execution_of_another_earlier_day_is_unknown`, `test_execution_of_a_later_generation_is_unknown`,
`test_lost_order_is_not_taken_for_an_ouch_order_with_its_number` and
`test_stored_order_does_not_get_an_execution_of_the_next_day` fail on 22a83c2.
`test_execution_of_an_unknown_day_after_an_ouch_login_is_unknown` fails without the epochs.
`test_unanswered_order_gets_its_execution_from_before_an_ouch_login` and
`test_adapters_own_login_after_a_logout_leaves_an_execution_certain` show that a certain execution is still reported.
`test_upgraded_unanswered_order_is_not_taken_for_an_equal_ouch_order` fails on 0.2.0.
`test_only_another_client_makes_an_execution_ambiguous` and `OnlyAnotherClientRaisesThePriorEpochOfAToken` cover tokens.

Cost: Such an execution is up to 39 bytes longer. A session that enters orders sends up to ten balance queries a second,
for its epoch. An unanswered order's own fill gets `outcome_unknown` if another client's login preceded it. So it does at
the first logon after an upgrade from before 0.2.0, as does an earlier day's fill of a 0.1.0 order. The sequencer has a
new message and a checkpoint section, which 0.2.0 cannot read.
