# logout-confirms-dropped-cancel: a Logout ends with a plain close after an engine refused its Cancel

Status: fixed

Found by: a model tester.

Symptom: The account has moved, but the old gateway has yet to hear the sequencer. A Cancel and a Logout there end with the close that means success, and the order stays open.

Cause: The engine's `stale_epoch` ended the pending request, and the account counted as moved only after the sequencer's answer. In between, the session had neither
an unanswered request nor a moved account. The same held between a move and its report to the session.

Fix: `Account::has_unanswered_requests` is true in both intervals. The close waits until the cause is known: a kill confirms the Logout, and a move gets the debug packet.

Test: `LoginTest.LogoutReportsACancelThatAnEngineRefusedAsStale`, `LoginTest.LogoutConfirmsAStaleCancelOnceItsCauseProvesToBeAKill`.

Cost: Such a Logout waits for one answer of the sequencer, or for `login_timeout`.
