# unbound_order_closed_under_other_account: An unbound account's open order was reported as Done for Day under another Account

Status: fixed

Found by: a model tester.

Symptom: A login's first account was replaced between two logons. Its order, which was still in the book, was closed
with the new account's id.

Cause: The first account took over the stored rows of one that the login no longer had.

Fix: Rows stay with their account, and are used again if it is bound again. The code that handled a change of account is
gone.

Test: `test_order_of_an_unbound_account_keeps_its_account`.

Cost: None.
