# arrivals-1: a login after a gateway's pause was dated at the pause's start and got End of Session

Status: fixed. No release had it.
[Logins in log order](../gateway-logins.md) have since replaced this fix.

Found by: a model tester.

Symptom: A client closed its session and logged in on a standby connection, 0.6 s after a pause of that gateway. It got
End of Session.

Cause: The gateway ordered logins by the earliest possible arrival, which any pause of the last second moved back.

Fix: A login also has a latest possible arrival. If the sequencer refuses the earliest, the gateway asks again with the
latest, and only a second refusal gives End of Session. A first attempt did that for every login: a heartbeat behind a
waiting order then ended both sessions. So a login with early requests and an interval above 100 ms is closed instead,
and takes no account.

Test: `test_next_login_on_an_older_connection_gets_the_account` and
`test_closed_login_at_a_paused_gateway_takes_no_account`.

Cost: A refusal takes a second round trip. An earlier login without requests wins if its client sent a heartbeat to the
paused gateway after the later login.
