# superseded-in-doubt: An action gets `superseded` although no later one exists

Status: open

Found by: a model tester.

Symptom: An action that was delayed through a fault or a new generation is refused, and has to be issued again.

Cause: Where the action clock cannot order it, the sequencer assumes that a later action exists.

Fix: None is safe in general. Take an action that is delayed into a new generation, and a second one on its setting that the old generation confirmed and lost. The new
generation's state is the same whether the second was issued earlier, later or never. The runbook repeats it with a new issue time, so if the delayed action had applied,
an earlier one could then undo it. Likewise, after a restart of two sequencer replicas no clock that the sequencer trusts has measured the gap. The refusal says
that a later action "may have" changed the setting, changes nothing, and can be followed by the same command.

A generation that provably lost nothing could continue the action clock and its times in the genesis. That was not built.

Test: `test_action_without_a_later_one_is_not_superseded` shows the case of a new generation, which is expected to fail.
