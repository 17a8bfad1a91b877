# A call, uncross, day start or day end that waited for a lost engine never reaches its instruments

Status: fixed

Found by: a model tester.

Symptom: The new generation confirmed the repeated request as a duplicate, while that engine's instruments kept their earlier phase.

Cause: The genesis took each phase from the engine's last report, and ignored the commands that the engine had not confirmed.

Fix: `make_genesis` applies those commands to the statuses, as an engine without orders would.

Test: `test_command_that_waited_for_a_lost_engine_reaches_its_instruments`.

Cost: A closing auction that is completed this way has no orders, and sets no official closing price.
