# A trade break did not return a gross account's firm credit

Status: fixed under rule version 4.

Found by: two model testers. The second script is `break_keeps_firm_credit`.

Symptom: After a lowered balance or a close, the firm's credit kept the broken fill, and a deposit got `firm_limit_exceeded`.

Cause: A break measured the account's use again only in net mode.

Fix: It does so for any account that retains credit.

Test: `test_break_frees_the_retained_credit_of_a_gross_account`.

Cost: None; engines already report the use at each break.
