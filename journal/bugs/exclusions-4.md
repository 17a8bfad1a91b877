# exclusions-4: a closed login with over 4 KiB behind it lost its `+exclude_accounts`

Status: fixed. No release had that packet.

Found by: a model tester.

Symptom: A waiting login excluded an account, sent 200 orders and a cancel, and closed. It took the account, and the
owner got End of Session.

Cause: The gateway discards such a login's queued packets to reach the end of its input. It read the exclusion and the
client token from those packets afterwards.

Fix: It parses both when they arrive.

Test: `LoginTest.ClosedConnectionWithManyOrdersAndACancelTakesNoExcludedAccount`; without the fix the owner's session ends.

Cost: None known.
