# superseded-in-doubt: An action gets `superseded` although no later one exists

Status: open. No safe fix exists.

Found by: a model tester.

Symptom: An action that was delayed through a fault or a new generation is refused, and has to be issued again.

Cause: Where the action clock cannot order it, the sequencer assumes that a later action exists.

Fix: None is safe in general. Take an action that is delayed into a new generation, and a second one on its setting that the old generation confirmed and lost. The new
generation's state is the same whether the second was issued earlier, later or never. The runbook repeats it with a new issue time, so if the delayed action had applied,
an earlier one could then undo it. Likewise, after a restart of two sequencer replicas no clock that the sequencer trusts has measured the gap. The refusal says
that a later action "may have" changed the setting, changes nothing, and can be followed by the same command.

A generation that provably lost nothing could continue the action clock, but no generation can prove that. Let an account be killed, a `reinstate` be issued and delayed, and the cluster be stopped. In one history, a new generation follows.
In another, the data directories are first copied, the cluster runs and confirms a second kill, and the copy replaces them. `new-generation` reads the same bytes in both, including three equal and cleanly stopped logs and the audit record.
So it computes the same genesis. The `reinstate` has no later action in the first history, and would undo a confirmed kill in the second. Only the refusal is safe in both.

Test: `test_action_without_a_later_one_is_not_superseded` shows the case of a new generation, which is expected to fail. `test_delayed_action_does_not_undo_a_later_one_that_a_new_generation_has_lost` is the second history.
