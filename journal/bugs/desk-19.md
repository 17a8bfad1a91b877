# desk-19: a 2.4 MB upload occupied an admin node for minutes

Status: fixed

Found by: a model tester.

Symptom: A header with 2,000,000 commas and 50,000 rows got no answer in 30 s, and SIGTERM did not stop the
node.

Cause: Nothing limited the number of columns, and each row visited every unknown column.

Fix: A row has at most 16,384 cells, and visits only its own.

Test: `ReferenceCsvTest.ErrorsNameFileRowAndColumn`; it fails on 22a83c2.

Cost: None known.
