# console_changes_what_was_not_meant: an operator could change what they did not mean to

Status: fixed

Found by: a model tester.

Symptom: A position limit's long side removed its short side. "Create account" on a firm's page used `default`. A double click reached the page
behind the dialog, the focus moved to another symbol's Halt, and a refusal behind a dialog was erased. Smaller faults: numeric names could not be
found, padded filters and tokens were refused, a delisting left an error up, and an uncross hid its result.

Cause: The forms ignored what the page showed, and the focus followed a position.

Fix: An empty side keeps the limit that the page shows, and `none` removes it. The firm is filled in, the focus follows its symbol, and an outcome
that arrived behind a dialog stays.

Test: `test_mode_balance_and_positions_of_an_account`, `test_search_finds_names_and_lists_have_pages`,
`test_second_click_of_a_confirmation_does_not_reach_the_page`, `test_focus_follows_a_halted_symbol_and_an_uncross_shows_its_result`,
`test_refusal_behind_a_dialog_outlasts_its_confirmation` and `test_numeric_name_padded_filter_and_delisted_selection`.

Cost: None.
