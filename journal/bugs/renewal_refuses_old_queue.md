# renewal_refuses_old_queue: a renewal of a few milliseconds refused the held orders of a long queue

Status: fixed. 0.4.0 has it too.

Found by: a model tester.

Symptom: An account at its limit had a queue that advanced, and was 4 s old. At a first position limit or `set-mode net`, 1,170 to 2,182 of its 4,000 orders got `unavailable`.

Cause: `login_timeout` counted from an order's arrival, and so included its time in the advancing queue.

Fix: It counts from the renewal's start, if that is later. Counting from the queue's last progress failed two tests, because a Mass Cancel's turn during a login extended the timeout.

Test: `RequestOrderTest.RenewalRefusesNoOrderOfAnOldQueueThatAdvances`.

Cost: None.
