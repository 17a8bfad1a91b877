# connectors-15: an order after a late FIX Logon got `unavailable` at once

Status: fixed.

Found by: a model tester.

Symptom: A Logon 5 s after the connect left its requests no time to wait for the recovery.

Cause: The hold counted from the connect.

Fix: It counts from the authentication.

Test: `HoldStartsAtTheLogon`. It fails on 22a83c2.

Cost: None known.
