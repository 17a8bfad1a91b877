# exclusions-2: `log_out` reported success while a Modify that reverted another was unapplied

Status: fixed

Found by: a model tester.

Symptom: A client modified an order from `S` to `T` and back, and logged out before the first answer. The link lost the
second Modify. `log_out` succeeded, and the order stayed a short sale.

Cause: Both libraries compared only the newest requested side with the last reported one.

Fix: Each order counts its unanswered side changes, and a restatement resets the count. A Modify without effect gets no
answer, so a resume cannot tell which of two changes were lost; the client starts a new session instead. A single
unanswered change is resent before one that was submitted while disconnected.

Test: `SideChangeTest`, `test_side_change_is_pending_until_its_answer` and
`test_new_session_resolves_two_unanswered_side_changes`; without the fix nothing is pending.

Cost: No resume while an order has two unanswered side changes. If an overloaded gateway merges three of them, or two
opposite ones, the count stays above 0 until the order closes or a new session starts. Meanwhile `log_out` fails
although they have applied, and the client does not return to its first gateway.
