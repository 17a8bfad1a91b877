# One failed read makes `new-generation` list no voided execution

Status: fixed

Found by: the test that fails each read and listing of a new generation.

Symptom: The command printed "cannot list its voided executions", wrote an empty list, and installed the generation, after which no command derives the
list. That happened although two other replicas' logs were readable. A log that failed to open was skipped without a word.

Cause: Each log got one attempt, and only the newest one could start the list.

Fix: Each log gets a second attempt, and the next one replaces an unreadable one. The summary names an unreadable log that can have later executions.

Test: `test_new_generation_installs_and_keeps_the_same_files` and `test_voided_executions_are_listed_although_one_segment_is_unreadable`.

Cost: A corrupt log is replayed twice.
