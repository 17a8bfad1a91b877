# quorums-5: a Mass Cancel waited for a dead engine at which the account had no order

Status: fixed.

Found by: a model tester.

Symptom: the Mass Cancel got no answer. Each later order that did not fit waited for `hold_timeout` and got `unavailable`.

Cause: the side masks select a Mass Cancel's engines. An order set its bit, and only a Mass Cancel cleared it.

Fix: the tracker counts each instrument's buys and sells, and clears the bits when the last order closes.

Test: `MassCancelAnswerTest.DoesNotWaitForAnEngineWhoseOrdersAreClosed`.

Cost: an account that has side masks needs 8 more bytes per instrument, and two counter updates per order.
