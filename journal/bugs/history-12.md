# history-12: a Cancel waited for a stream gap that spanned `day start`

Status: fixed.

Found by: a model tester of client histories.

Symptom: A restated order of the new day executed seconds after its Cancel had reached the gateway.

Cause: The engine refuses every request whose stamp precedes the market open, and the gateway's stream had not reached
the open.

Fix: Such an account's reductions, which can only name orders that the engine has restated, go under a maximal stamp,
and the usual stamp is restored after each. Its Mass Cancel becomes individual cancels. The code that sent refused
reductions again is gone.

Test: `DayRollTest.GatewayThatLagsBehindTheRollCancelsRestatedOrdersAndUsesUpNoId`; without the fix nothing was
canceled.

Cost: None.
