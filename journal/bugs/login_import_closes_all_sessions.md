# login_import_closes_all_sessions: an import of logins stalled a gateway for 7 s, and all its sessions closed

Status: fixed

Found by: a model tester.

Symptom: 20,000 new logins and 10,000 sessions gave a silence of 7.2 to 9.0 s.

Cause: Each changed credential compared the username of every session.

Fix: Sessions are indexed by username. The tester's case now has a silence of 0.07 s, in one run on a busy host.

Test: `test_login_changes_visit_only_their_own_sessions`.

Cost: One map entry for each session.
