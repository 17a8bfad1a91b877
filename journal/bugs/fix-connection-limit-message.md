# fix-connection-limit-message: the FIX adapter blamed RLIMIT_NOFILE for its own limit of connections

Status: fixed.

Found by: a model tester.

Symptom: At 400 connections, the log named RLIMIT_NOFILE, whatever its value.

Cause: `TcpServer` had the gateway's message.

Fix: The server's owner names the source of its limit.

Test: `test_connection_limit_is_logged_as_the_adapters_own`.

Cost: None.
