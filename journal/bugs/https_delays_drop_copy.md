# https_delays_drop_copy: With https admin URLs, idle drop copy sessions used all CPUs

Status: partly fixed

Found by: a model tester.

Symptom: 20 sessions lagged by 0.9 s on 3 CPUs, and about the 42nd could not log on.

Cause: Each request parsed the whole file of trusted authorities, and makes a TLS handshake.

Fix: Requests share the parsed authorities for 10 s. Each poll still has its own connection, so https costs far more
than http for hundreds of sessions.

Test: `test_https_polls_share_the_trusted_authorities`.

Cost: A changed file of authorities takes effect within 10 s.
