# K29: `kestrel verify` passed some histories with a doubled, lost or overspending order

Status: fixed. What a history cannot show is listed in tools/checker/README.md.

Found by: a model that reviewed the checker's changes.

Symptom: The checker reported nothing for a second entry of any id that a day roll had freed; for an overspend if a
replace had been sent and a deposit followed; and for a lost order after any band that it lay outside, any mass cancel of
the risk desk, a client's mass cancel with other filters, or a replace that had been rejected or fenced.

Cause: Each rule had been widened, after a false alarm in the simulator, to a condition that was cheap to test and never ended.

Fix: A log record belongs to the series of order ids that its epoch is in, so only two records of one series are a second
entry, and an earlier day's record proves no later order. No Replace overtakes any more, so any trade ends an excess
again, and a balance answer bounds the deposits that can excuse one. The history records where each engine logged a band
or mass cancel, which excuses only the orders before it. A client's mass cancel excuses the orders that match it, and a
replace only while it is unanswered. A first attempt took a restatement on a new day, before any trade, for a passed
approval, and failed 10 of 2,224 seeds.

Test: Eleven `Scenario` tests in tests/unit/checker, from `SecondEntryIsCaughtOnEachDayThatUsesTheId` to
`DepositAfterABalanceAnswerDoesNotJustifyAnEarlierAck`, each found nothing without the fix. 8,000 simulator seeds raised
no false alarm.

Cost: Histories have format version 2, with one more kind of engine record. Version 1 is still read (`test_verify.py`).
