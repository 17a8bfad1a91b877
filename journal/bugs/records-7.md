# records-7: an import read `Upper band (%)` as a price

Status: fixed

Found by: a model tester.

Symptom: Bands of 5% and 20% around 10.00 became 5.00 to 20.00.

Cause: Headers were compared without any character that is not an ASCII letter or digit.

Fix: A known header with `%`, `+` or a non-ASCII character other than a currency sign or a space is refused.

Test: `ReferenceCsvTest.ErrorsNameFileRowAndColumn`; it fails on 22a83c2.

Cost: None known.
