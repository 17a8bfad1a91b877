# renewal-needs-account-service: a renewal stops a logged-in account while no account service runs

Status: fixed

Found by: a model tester.

Symptom: Without both account services, a trade break, `set-mode net`, a first position limit or a wider engine set makes each later order `unavailable`.

Cause: Each renews the account's epoch, and each grant loaded a snapshot, although the gateway had an exact ledger.

Fix: That ledger is the load's snapshot, and the chain supplies the events since. This also covers a reinstatement. After a ledger mismatch or a rejoin, the load still needs a service.

Test: `RenewalTest.NeedsNoAccountService`.

Cost: None.
