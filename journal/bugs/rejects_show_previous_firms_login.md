# rejects_show_previous_firms_login: A firm saw the username of another firm's login

Status: fixed

Found by: a model tester.

Symptom: After an account had left a login and moved, `orders rejects` showed that username to its new firm. The order
export had it in its label rows.

Cause: Only `account history` removed the previous firm's identifiers.

Fix: `list_foreign_logins` decides by the login's firm. A reject then has a null username, and the export omits the
label. Under rule version 4, a login's deletion records its firm.

Test: `test_rejects_have_only_the_usernames_of_the_callers_firm`.

Cost: A login that was deleted before rule version 4 counts as the default firm's.
