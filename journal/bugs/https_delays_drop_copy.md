# https_delays_drop_copy: With https admin URLs, idle drop copy sessions used all CPUs

Status: fixed

Found by: a model tester.

Symptom: 20 sessions lagged by 0.9 s on 3 CPUs, and about the 42nd could not log on.

Cause: Each request parsed the whole file of trusted authorities, and made a TLS handshake.

Fix: Requests share the parsed authorities for 10 s. A session that has reached the record's end polls on one connection, which the admin node keeps open, also with TLS.

Test: `test_https_polls_share_a_connection_and_the_trusted_authorities`.

Cost: A changed file of authorities takes effect at the next connection after 10 s. A silent admin node delays a session's failover by 1 s more.
