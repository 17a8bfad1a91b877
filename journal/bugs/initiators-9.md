# initiators-9: a client that polled once a second never logged in over rings

Status: fixed.

Found by: a model tester.

Symptom: A C++ client on `shm:` that looped over `poll(0s)` and `sleep(1)` changed gateway at every poll.

Cause: The first poll connects, and only the second can write the login request. By then `login_timeout` had expired.
Both libraries had the same fault for a TCP handshake that does not complete within the first poll.

Fix: When the login request is written, at least `silence_timeout` remains for its answer, or `login_timeout` if that is
shorter. A connection that accepts no output still fails at `login_timeout`.

Test: `FailoverTest.LoginThatIsWrittenAtItsDeadlineGetsOneSilenceTimeout` and
`test_login_that_is_written_at_its_deadline_can_be_answered`.

Cost: A gateway that completes the connection late and then does not answer delays the failover by up to 300 ms more.
