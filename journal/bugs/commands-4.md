# commands-4: an import split an unquoted amount in a row that omitted its empty cells

Status: fixed

Found by: a model tester.

Symptom: Below a header with limit columns, the row `101,1,250.00` gave a balance of 1 and an order limit of 250.

Cause: The reader looked for a split number only in a row with more cells than the header.

Fix: A row is refused if an unquoted balance, limit or final reference price can form one number with the next cell.
A full row of plain numbers is accepted if it shows that its writer keeps empty cells or does not split thousands, or has
a word in its own column. Other rows are no evidence, because a person can append one to an exported file.

A first version read every full row cell by cell, and so still misread a number that filled the omitted last cell. It
also refused the instrument `A,1,150,135,165`, which has ordinary bands.

A row that mixes both styles, such as `101,90000,2,500` for a limit of 2,500, is byte for byte a spreadsheet's row with
two limits. It is read as that, because a refusal would hit most files that have two small limits.

Test: `ReferenceCsvTest.RefusesOnlyRowsThatCanHoldAnUnquotedGroupedNumber` and
`ReferenceCsvTest.RefusesGroupedNumbersThatFillAnOmittedCell`; each fails without the fix.

Cost: A row such as `101,500,100` needs `500.00` or quotation marks.
