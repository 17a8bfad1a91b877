# tls_partial_record_disables_timeout: a FIX session that lost its link within a TLS record never timed out

Status: fixed

Found by: a model tester.

Symptom: Cancel on disconnect never fired, and the login was locked out.

Cause: An incomplete record counted as unread input, and so as the client's activity in every round.

Fix: Only the socket's input counts. Every complete record is decrypted on arrival, so the rest is as good as in transit.

Test: `test_fix_session_times_out_within_a_tls_record`.

Cost: None.
