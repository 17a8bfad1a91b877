# An entry that crashed an engine also crashed `backup` and `new-generation`

Status: fixed.

Found by: a model tester of work that takes several steps.

Symptom: Both commands ended with SIGABRT. The only way out was to move the engine's directories aside, after which the list of
voided executions was empty, although clients had 1,023 that the trade export lacked.

Cause: Both commands replay the engine's log within their own process.

Fix: The replay runs in a child process, which hands over the trades after each slice. Ending it before the entry would not do: a
replica sends the output of each slice, so clients have executions of the very entry that crashes. `new-generation` names the entry
and lists everything up to the crashing slice. `backup` fails with the entry's index, because it cannot prove that no replica got further.

Test: `test_recovery_commands_name_the_entry_and_list_its_executions`, with an engine that crashes in the middle of a sweep.

Cost: One process for each replayed log, and one write to memory for each entry or slice with trades.
