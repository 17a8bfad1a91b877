# leads-25: An engine missed a gateway's second silence

Status: fixed

Found by: a model tester.

Symptom: Cancel on disconnect was late for an order that had passed between two cuts of a link.

Cause: Only a probe cleared `is_silence_logged`, and data did not.

Fix: Both call `Peer::on_contact`.

Test: `ChannelScenarioTest.SilenceIsLoggedAgainAfterDataWithoutAProbe` failed without the fix.

Cost: None.
