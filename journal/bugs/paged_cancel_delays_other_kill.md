# One account's paged cancel delayed the confirmation of another account's kill by seconds

Status: fixed under rule version 4.

Found by: a model tester of the risk check.

Symptom: A kill returned after 3.9 s, while `account cancel-orders` paged 400,000 orders of another account to a paused gateway.

Cause: Confirmations are cumulative, and a page follows its gateway's confirmations, down to 100,000 orders a second.

Fix: While a kill waits behind another command, each desk cancel gets pages of 16,384 orders, whatever its gateway confirms. The same case took 0.38 s
on a busy host. The wait still grows with the book. Confirming the kill first would need a confirmation for each command.

Test: `BookJobsTest.AKillDoesNotWaitForTheGatewayOfAnotherAccountsCancel`.

Cost: Meanwhile, that gateway's other accounts wait behind the larger pages.
