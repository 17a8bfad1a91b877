# commands-4: an import split an unquoted amount in a row that omitted its empty cells

Status: closed, an inherent limit; see docs/guarantees.md.

Result: partly fixed. A row that mixes both styles can still be misread.

Found by: a model tester.

Symptom: Below a header with limit columns, the row `101,1,250.00` gave a balance of 1 and an order limit of 250.

Cause: The reader looked for a split number only in a row with more cells than the header.

Fix: A row is refused if an unquoted balance, limit or final reference price can form one number with the next cell.
A full row of plain numbers is accepted if it shows that its writer keeps empty cells or does not split thousands, or has
a word in its own column. Other rows are no evidence, because a person can append one to an exported file.

A first version read every full row cell by cell, and so still misread a number that filled the omitted last cell. It
also refused the instrument `A,1,150,135,165`, which has ordinary bands.

A row can mix both styles, as `101,90000,2,500` does for a limit of 2,500. So an earlier amount is no evidence for a
balance or notional limit below 100, which a clean file rarely has.

A mixed row is still read as two limits if the first cell is a count, or from 100 to 999. It has the form of
`101,90000,500,100`, which the manual shows as valid, and a refusal would hit most files that have two small limits.

Test: `ReferenceCsvTest.RefusesOnlyRowsThatCanHoldAnUnquotedGroupedNumber`, `RefusesGroupedNumbersThatFillAnOmittedCell`
and `RefusesGroupedMoneyAfterAnUngroupedAmount`; each fails without the fix.
`KnownBugGroupedLimitAfterAnUngroupedAmountIsRefused` is the expected failure.

Cost: A row such as `101,500,100` needs `500.00` or quotation marks, and so does a notional limit of 50 in
`101,90000,50,100`.
