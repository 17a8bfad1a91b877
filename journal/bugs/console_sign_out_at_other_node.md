# console_sign_out_at_other_node: Sign out left the tab signed in at the other admin node

Status: fixed

Found by: a model tester.

Symptom: Back opened the first node's console, signed in.

Cause: Session storage belongs to an origin, so a page cannot clear another node's.

Fix: A stored token is used only after a reload. Any other return to a page, also from the browser's page cache, signs out.

Test: `test_sign_out_holds_at_the_previous_admin_node_and_a_reload_does_not_sign_out`.

Cost: An operator who leaves the console and presses Back signs in again.
