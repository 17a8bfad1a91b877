# console_address_ignores_tls_port: `kestrel console` gave a plain HTTP address although TLS was set up

Status: fixed

Found by: a model tester, who set up a venue from the manual.

Symptom: With a `tls_port` on every admin node, the printed address was that of `http_port`, so the browser sent the admin token unencrypted.

Cause: The command printed the address at which it had reached the node itself.

Fix: With a cluster directory, it prints that node's `tls_port`, if the node has one.

Test: `test_console_address_has_the_tls_port_of_a_responding_node`.

Cost: The browser must trust the certificate for the node's address, which the console's failover already required.
