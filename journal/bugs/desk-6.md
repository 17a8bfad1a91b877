# desk-6: one CSV column was read with two meanings of the point

Status: fixed

Found by: a model tester.

Symptom: In a comma-delimited file with `1.250.000` and `1.234,50`, the balance `250.000` became 250. So did
`250.000 €`, and a quantity of `5.000` became 5.

Cause: The decimal mark was chosen for each cell, and a comma-delimited file was assumed never to group with
points.

Fix: Such a value is refused as ambiguous if any number in the file needs a decimal comma, if it has a euro
sign, or if its column holds integers. An unquoted grouped number that only pushes empty cells past the
header, as in `1,250,000,,`, is refused too.

Test: `ReferenceCsvTest.RefusesOnlyNumbersWithTwoReadings`; it fails on 22a83c2.

Cost: None known.
