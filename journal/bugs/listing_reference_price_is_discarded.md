# A listing's `reference_price` is discarded if it has a band

Status: fixed under rule version 4.

Found by: a model tester who followed the manual.

Symptom: An instrument that is listed at 40 with the band 20 to 200 closes at 110 if it has not traded.

Cause: The value only validated or derived the band. Without a trade, an engine's reference price is the band's middle.

Fix: The listing's event has the price, and `cluster init` writes it to the genesis. The engine and the sequencer store it as an earlier day's last
price, so a move, a backup and a new generation carry it.

Test: `test_instrument_without_a_trade_closes_at_its_listed_reference_price` and
`test_listed_reference_price_survives_a_move_and_a_new_generation`.

Cost: An instrument that was listed under earlier rules has no such price. A listing's request id that is repeated across the activation gets
`request_id_conflict`, and changes nothing.
