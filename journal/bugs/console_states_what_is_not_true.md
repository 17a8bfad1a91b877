# console_states_what_is_not_true: the console stated what was not true

Status: fixed

Found by: a model tester.

Symptom: A halted market showed a green "open", a dead engine's symbols "trading", and a blocked firm's accounts nothing. Without a sequencer, a
named operator saw a dimmed "15 of 15 nodes healthy". Figures from before a confirmed kill were not dimmed, the audit panel did not say that it omits
rows, and no limit looked like an unknown one.

Cause: The page lacked those states, or kept its last answer.

Fix: `day show` has `halted`, and the rows of `account list` have `firm_state`. A confirmed action dims every figure and fetches it again. Health is
"unknown" while `node list` fails; with an operator token it still needs the sequencer, which alone knows of a revocation.

Test: `test_halted_market_and_blocked_firm_are_shown_wherever_they_apply`, `test_dead_engine_and_unknown_health_are_not_shown_as_working` and
`test_figures_that_precede_a_confirmed_action_are_dimmed`.

Cost: Each confirmed action repeats the page's queries once.
