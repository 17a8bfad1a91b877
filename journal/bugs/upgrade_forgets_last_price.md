# The upgrade from 0.3.1 forgets the last trade prices

Status: fixed under rule version 4.

Found by: a model tester.

Symptom: After the upgrade, a closing auction without a match set the band's middle as the official closing price.

Cause: Rules before version 3 record no price, and nothing supplied them at the activation.

Fix: The sequencer records the position of the activation. The first `call` or `set-rules`, before which no reference price matters, reads the last 4 million events before it, and supplies the prices
that the sequencer lacks. If it lacked any, the search continues to the journal's start. This also covers a new generation under version 3.

Two attempts failed. Marking the change from version 2 to 4 did, because a cluster passes through version 3, whose state must equal that of 0.4.0. Searching only if the sequencer has no
price did, because one trade in flight at the upgrade gives it one.

Test: `test_upgrade_from_0_3_1_keeps_the_last_price`.

Cost: That one command reads 4 million events after any upgrade. After one from 0.3.1, it reads until every instrument has a trade. If it times out, its repeat continues.
