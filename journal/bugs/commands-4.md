# commands-4: an import split an unquoted amount in a row that omitted its empty cells

Status: fixed

Found by: a model tester.

Symptom: Below a header with limit columns, the row `101,1,250.00` gave a balance of 1 and an order limit of 250.

Cause: The reader looked for a split number only in a row with more cells than the header.

Fix: A short row is refused if a balance, a limit or a final reference price can form one number with the next cell.
So is a full row whose next cell has leading zeros, as in `250,000`. Any other full row is read cell by cell, because
spreadsheets save such rows. A first version also refused the instrument `A,1,150,135,165`, which has ordinary bands.

Test: `ReferenceCsvTest.RefusesOnlyRowsThatCanHoldAnUnquotedGroupedNumber`; it fails without the fix.

Cost: A short row such as `101,500,100` needs its empty cells. So does one with quotes or spaces around those cells,
which libcsv does not report.
