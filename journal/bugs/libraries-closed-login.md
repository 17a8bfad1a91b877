# libraries-closed-login: a closed login with over 4 KiB of orders behind it took the accounts

Status: fixed. It was a remainder of K26.

Found by: three model testers.

Symptom: A plain client sent a login and 100 orders to a paused gateway, closed, and logged in elsewhere. That session
ended when the gateway resumed.

Cause: A connection that was paused for its early input was not checked for a close.

Fix: The gateway discards such orders and reads on, until the disconnect or a cancel. A resume takes no account and
keeps its orders: discarding the first of them would let later ones use up their numbers.

Test: `LoginTest.ClosedConnectionWithManyOrdersTakesNoAccount`; without the fix the login is accepted.

Cost: None known.
