# certificate_of_other_host_is_accepted: a command sent its token to a server whose certificate is for another host

Status: fixed

Found by: a model tester.

Symptom: A trusted certificate with another alternative name passed by its Common Name, even `*.*.*.*`. A valid one failed for a URL with capitals.

Cause: cpp-httplib 0.11.4 has its own host check.

Fix: OpenSSL verifies the chain and the host during the handshake, for the commands, the drop copy and the rebuild.

Test: `test_token_is_sent_only_to_the_host_that_the_certificate_covers`.

Cost: A certificate for an address needs it as an alternative name.
