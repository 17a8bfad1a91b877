# auction_execution_id_has_undocumented_suffix: The manual lacked the suffixes of an auction's ExecIDs

Status: fixed

Found by: a model tester.

Symptom: They ended in `c` and `C`, where the manual said `A` or `R`.

Cause: The manual predated auctions.

Fix: It names them, and says that ExecIDs are case-sensitive. Changing them would break clients' detection of repeats.

Test: None; the values are unchanged.

Cost: None.
