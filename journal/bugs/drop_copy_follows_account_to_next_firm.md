# drop_copy_follows_account_to_next_firm: A drop copy silently lost the trades of an account that left the firm

Status: open in part: the new firm still gets the account's earlier events

Found by: a model tester.

Symptom: While both firms' clients were away, an account traded and moved. The old firm got neither the reports nor
News. The new firm got them with the old firm's username and ClOrdID.

Cause: Each page selects the firm's current accounts, and nothing compared them with the earlier ones.

Fix: A followed page has a hash of the firm's accounts. When it changes, the adapter lists them, compares them with
those that it has stored, and sends News `history_unavailable` for each that has left. The new firm still gets the
account's unsent events, because its fills of the day move with it, but without the old firm's
[labels](rejects_show_previous_firms_login.md).

Designs for the rest, none of them built: the move's sequence as reference data and as a command to every engine is exact, but `account set-firm`
then waits for every engine. A wall time needs no engine, but a skewed clock would silently withhold the new firm's own trades. A move count in the
ledger and the engines is wrong at an engine that is added later. The new firm's operator can read the same events with `orders export` and `trades
export`, by design, so a complete fix must decide for those too.

Test: `test_drop_copy_reports_an_account_that_left_the_firm_during_its_absence`.
`test_drop_copy_has_no_event_from_before_its_account_joined` is expected to fail: to withhold those events exactly, the
move needs a position in each engine's log, which it does not have.

Cost: One `account list` at each logon and each change. The state directory has one more table, which 0.4.0 ignores. An
account that both joins and leaves within one absence is not noticed.
