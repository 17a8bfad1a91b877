# leads-1: after an abandoned login took one of a login's accounts, its cancels and executions were lost silently

Status: fixed.

Found by: a model tester.

Symptom: A client's cancel got no reply and its order executed unreported, while the account still counted as ready.

Cause: The abandoned login took only some accounts, so no End of Session followed, and a moved account's cancel has no
reply.

Fix: The gateway drops abandoned logins, and decides the others with current bindings. On request it also reports each
moved account, by a Rejected `stale_epoch` with UserRefNum 0 after the next heartbeat or cancel. The libraries then take
the account back from their own abandoned login, stop if every account in use has moved, or deliver the reject. A first
version sent that report to every client with a cursor, and an independent checker took it for the reject of an unknown
order. The request is a debug packet, because a released gateway ignores that and would reject a new option.

Test: `SessionTest.ClientThatAsksLearnsThatOneOfItsAccountsHasMoved`, which got no report,
`RecoveryTest.StopsOnceEveryAccountThatItUsesHasMoved` and its Python twin, and
`test_library_learns_that_one_of_its_accounts_has_moved`.

Cost: One new report, for clients that request it.
