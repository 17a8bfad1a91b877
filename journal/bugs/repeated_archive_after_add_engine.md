# After `add-engine`, archiving an earlier day again makes later archived days "incomplete"

Status: fixed

Found by: a model tester.

Symptom: Archive days 1 and 2, add an engine, archive day 1 again and start a new generation. The export of day 2 then needs `--allow-gaps`.

Cause: The added engine's first manifest has the coverage of that request, and the export takes the least coverage of all engines.

Fix: A replica's coverage includes each later day that its copied files have whole, and so every day before its engine was added.

Test: `test_added_engines_first_archiving_leaves_earlier_days_complete`.

Cost: One task on the event loop for each archiving.
