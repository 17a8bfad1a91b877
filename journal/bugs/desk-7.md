# desk-7: a limit column under another name was ignored if its cells had a unit

Status: fixed

Found by: a model tester.

Symptom: Accounts were created without the limits in `Order limit (USD)`, `Notional cap` (`1e+06`) and `Rate
limit (msg/s)`.

Cause: A unit in parentheses hid the keyword in the header, and a cell with a letter or a slash did not count
as a number.

Fix: The header is also compared without its unit, and a cell counts as a number with a currency code, an
exponent or a unit.

Test: `ReferenceCsvTest.ErrorsNameFileRowAndColumn`; it fails on 22a83c2.

Cost: None known.
