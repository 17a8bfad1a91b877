# One unicast destination that was off cost every subscriber 38% of the live feed

Status: fixed.

Found by: a model tester.

Symptom: The healthy destination missed 1,136 to 1,176 of 3,000 messages.

Cause: All destinations shared a socket, whose buffer filled with packets that awaited an ARP reply.

Fix: Each destination has its own socket.

Test: `test_destination_without_an_arp_reply_does_not_silence_the_others`.

Cost: Two descriptors for each destination.
