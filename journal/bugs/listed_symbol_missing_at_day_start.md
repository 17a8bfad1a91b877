# listed_symbol_missing_at_day_start: at `day start` a book was current with half a directory

Status: fixed

Found by: a model tester.

Symptom: `get_instrument` raised KeyError for a listed symbol, which ended the example market maker.

Cause: A new session was current after each packet.

Fix: It is current from the System Event that follows the directory.

Test: `test_new_session_is_current_only_once_its_directory_is_complete` and `NewSessionIsCurrentOnlyOnceItsDirectoryIsComplete`.

Cost: None.
