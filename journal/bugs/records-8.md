# records-8: a column that was commented out with `#` was applied

Status: fixed

Found by: a model tester.

Symptom: `#max_order_quantity` set the limit.

Cause: Headers were matched, without punctuation, before the prefix was looked at.

Fix: A header with the prefix matches no column. Only a required column in the first cell is exempt, because
some programs write the header row as a comment.

Test: `ReferenceCsvTest.IgnoresACommentedColumnWithAKnownName`; it fails on 22a83c2.

Cost: None known.
