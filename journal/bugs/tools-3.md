# tools-3: a reload applied settings other than addresses, and stopped trading

Status: fixed.

Found by: a model tester.

Symptom: After `transport` or `multicast_port` had been edited for the next restart, SIGHUP isolated a gateway or cut
off the trade stream.

Cause: The reload passed the whole new config to the transport.

Fix: It takes only the hosts and nodes from the file.

Test: `test_sighup_applies_no_setting_but_the_addresses`; without the fix the session is closed.

Cost: None known.
