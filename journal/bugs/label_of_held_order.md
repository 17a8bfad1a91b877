# label_of_held_order: a FIX order that a gateway held for over 10 s lost its label

Status: fixed

Found by: a model tester, with 2,000 pipelined orders of which each needed the previous one's release, and a round trip of 12 ms.

Symptom: From the 768th order on, the drop copy and the order record lacked the session's OrderID and ClOrdID, and a rebuild gave those orders and their trades to no login.

Cause: A label expired 10 s after its arrival, or after 65,536 later labels of any session, although a hold that advances has no time limit.

Fix: Neither limit removes a label while its account has a held request or a deferred reduction. The gateway checks such a label again each second.

Test: `test_order_that_is_held_beyond_the_lifetime_keeps_its_label` and `LabelTableTest.LabelOutlastsItsLifetimeAndTheCapacityWhileItsAccountWaits`.

Cost: A gateway retains up to 524,288 more labels, twice the requests that it can hold. Those of refused requests count until their account stops waiting.
