# clients-12: a plain client's resends grew a gateway's memory without bound

Status: fixed.

Found by: a model tester.

Symptom: After one high UserRefNum and a new session, 70 million lower numbers took 613 MiB.

Cause: Each answered resend entered a set that no limit covered.

Fix: The session is closed after 65,536 answered resends of one account, the limit that already applied to unanswered
ones. Its client can continue in a new session.

Test: `PlainClientTest.ManyDistinctResendsEndTheSession`; without the fix the session stays open.

Cost: None known.
