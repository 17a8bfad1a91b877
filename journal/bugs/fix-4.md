# fix-4: a killed account's FIX logon reported nothing, and a slow recovery described closed orders as open

Status: fixed. fix-9 and connectors-5 have the same cause; risk-11.md has the gateway's part.

Found by: a model tester.

Symptom: Order Status said New for a filled order, and a replace with unchanged terms was confirmed. A login upgraded
from 0.1.0 got its missed execution as `unknown_execution` if its first logon found the account killed or a new
generation.

Cause: The adapter answered from its store before the reconciliation, and inferred a day roll from any next UserRefNum
of 1.

Fix: Until the store is current, a status request for an open order gets a BusinessMessageReject, and a replace that
reduces nothing gets `unavailable`. Only a fenced answer sets the day, and a new generation is not taken for a roll.

Test: `test_killed_accounts_logon_reports_what_it_missed`,
`test_slow_recovery_gives_no_stale_answer_and_loses_no_mass_cancel` and `test_first_logon_reports_a_missed_execution`.
They fail on 22a83c2.

Cost: Order Status of an open order is unavailable during an outage.
