# A cycle of broken matches makes the sequencer loop

Status: fixed

Found by: the mutant `log_duplicate_sequencer_messages`. No unchanged program has reached it.

Symptom: The mutant's simulator never ended, and `scripts/check-mutants` waited for it.

Cause: `LastMatches::find_replacement` followed each broken match's predecessor, which an admin node supplies. A repeated trade was its own predecessor.

Fix: The search takes at most one step for each break of the day, which a chain without a cycle never exceeds. `scripts/check-mutants` fails a mutant of which one seed runs for 120 s.

Test: `LastMatchesTest.SearchEndsIfMatchIsItsOwnPredecessor`, and the case `mutant_hang` in tests/cluster/test_check_mutants.py.

Cost: None.
