# renewals-1: a sequencer's leader change revives an order that an end marker declared dead

Status: open. 22a83c2 has it too. It is what remains of [departures-5](departures-5.md).

Found by: a model tester of the login fixes.

Symptom: Two logins wait at two paused gateways, the earlier one with an order. The sequencer's backups are 53 ms from
their leader, which crashes between the two grants. The order goes live after the later login's end marker has omitted
it.

Cause: The new leader advances the log time by more than has passed. `LastLogins` then dates the earlier login after the
later one, and overstates `conflict_age_ms`.

Fix: None was tried. The sequencer could report no age for a grant of an earlier view.

Test: `test_omitted_order_stays_dead_across_a_sequencer_leader_change`, as an expected failure.

Cost: None.
