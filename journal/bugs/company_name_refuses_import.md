# company_name_refuses_import: the company name 3M refused a whole instrument file

Status: fixed

Found by: a model tester.

Symptom: `unknown column "Name" holds the number 3M`.

Cause: One cell that resembled an amount decided for its column.

Fix: Such a cell of letters and digits counts as a name if the column has five different words. Counting cells instead would pass a limit column of
`none` and `5M`.

Test: `test_text_column_may_have_a_name_that_resembles_an_amount`.

Cost: A file with fewer names is still refused, with the advice to start the header with #.
