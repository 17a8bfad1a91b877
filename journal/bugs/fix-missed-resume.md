# fix-missed-resume: a FIX client never learned that a halt had ended

Status: fixed

Found by: a model tester.

Symptom: If a halt or call ended while the adapter was down, the client's last SecurityStatus stayed `halted`.

Cause: A gateway lists only the instruments that are not trading, and the adapter kept the earlier statuses only in memory.

Fix: It stores each login's symbols that are not trading, in the transaction of their report, and asks the library for their
status at the next start. A notice for every instrument at each logon was rejected: most clusters never halt one.

Test: `test_fix_client_learns_of_a_resume_during_the_adapters_outage` in tests/cluster/test_auctions.py.
