# drop_copy_break_names_other_order: After a restore, the drop copy reported a break under another order

Status: fixed

Found by: a model tester.

Symptom: The Trade Cancel had the OrderID, symbol and side of a later order with the same UserRefNum.

Cause: A new generation continues the day, and the translator found a break's order by account and UserRefNum alone.

Fix: The order must be of the broken match's generation. Otherwise the OrderID is `NONE`.

Test: `test_break_of_an_earlier_generation_names_no_later_order`.

Cost: None.
