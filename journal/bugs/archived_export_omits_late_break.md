# An earlier generation's export omits a break that followed `orders archive`

Status: fixed

Found by: a model tester.

Symptom: The broken match appeared valid.

Cause: An archive that ends with a closed market was taken for the whole day, but a trade can be broken until the next day starts.

Fix: The manifest has the sequence of the archiving. The export of that day looks for a later break in the trade journal, and reports one as a gap.

Test: `test_break_after_the_archiving_is_exported_or_reported`.

Cost: If the journal is trimmed there, that day needs `--allow-gaps`. An archive of 0.4.0 has no such sequence, and still omits the break.
