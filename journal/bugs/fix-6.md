# fix-6: a refused FIX Logon took the account

Status: fixed. connectors-6 has the same cause.

Found by: a model tester.

Symptom: A Logon with a low MsgSeqNum ended a live OUCH session and got a Logout. Of two simultaneous Logons, the
refused one ended the accepted one.

Cause: The gateway login preceded those two refusals.

Fix: MsgSeqNum is checked first, and a Logon waits while another with the same credentials is at a gateway.

Test: `test_logon_with_a_low_sequence_number_does_not_take_the_account` and
`test_one_of_two_simultaneous_logons_keeps_its_session`. They fail on 22a83c2.

Cost: The client no longer gets the Logout with the expected number; the adapter's log has it.
