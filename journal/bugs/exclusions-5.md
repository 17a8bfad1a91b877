# exclusions-5: a FIX Logon takes the login's accounts that the adapter does not trade

Status: not a bug. The manual did not state it, and now does.

Found by: a model tester.

Symptom: A FIX login had two accounts, and an OUCH login had taken the second. When the FIX client reconnected, the OUCH
login got End of Session.

Cause: Each Logon is a new login, which takes all of its accounts. Only a failover within one FIX connection excludes the
moved ones ([initiators-4](initiators-4.md)).

Fix: [The FIX page](../../docs/fix.md) says so. Excluding the other accounts would change what cancel on disconnect cancels.

Test: None.

Cost: None.
