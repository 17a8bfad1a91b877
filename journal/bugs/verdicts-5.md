# verdicts-5: the later login gets End of Session after both gateways paused

Status: closed by a contract: of two logins that overlap, either can win. It is fixed for one client that numbers its logins.

Found by: a model tester.

Symptom: The later login uses a connection that is older than the pause, and its gateway continues first. The earlier
login then takes the account, as at 22a83c2.

Cause: A grant records only the login's earliest possible arrival.

Fix: With [conditional logins](../gateway-logins.md), only the sequencer orders logins. No node can observe which of these two arrived first.

Earlier attempt, now deleted: If a connection has received one TCP segment, the kernel's timestamp is that of the login, and the grant records
it. A second segment can replace that timestamp, and a ring has none. A pause of the whole host delays it, so using it
with an order could revive one that was declared dead. Recording the latest possible arrival would only exchange which
login gets a wrong End of Session.

Test: `test_later_login_on_an_older_connection_keeps_the_account`, with numbered logins, and
`LoginOrderTest.OnlyTheHighestEpochOfOverlappingLoginsSurvives`.

Cost: A plain login that still waits can take the account from a later one.
