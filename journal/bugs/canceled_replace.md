# canceled_replace: The early refusal of a canceled Replace left its original open

Status: fixed. No release had it.

Found by: a model tester of the fix for cancel-behind-replace.

Symptom: While another engine took 80 ms to answer, a held Replace got `unavailable`, the Cancel of its replacement was ignored, and the original stayed open.

Cause: Without any outage, a held order that blocked a reduction for 50 ms was refused if a later request canceled it. For a Replace, that request named only the replacement.

Fix: That refusal is deleted. Requiring a Cancel of the original too would still differ from one request at a time: the refused order might have executed, and later requests depend on that.

Test: `RequestOrderTest.CancelOfAReplacementThatBlocksAnotherCancelEndsItsChain`. `SerialEquivalenceTest` has 60 seeds with delays of 70 ms, of which 11 failed.

Cost: As in 0.4.0, such a reduction waits for the slow engine, up to the stall timeout ([cancel-behind-replace](cancel-behind-replace.md)).
