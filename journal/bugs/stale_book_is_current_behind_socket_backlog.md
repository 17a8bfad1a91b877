# stale_book_is_current_behind_socket_backlog: a subscriber that polled once a second got an ever older book, which the library called current

Status: fixed

Found by: a model tester.

Symptom: Five seconds after every replica had stopped, the book was 7.8 s old and current.

Cause: A poll read a few packets, and took the time of the read for the time of their arrival.

Fix: A packet counts as heard at the kernel's receive timestamp. A first fix took the time at which its socket was last empty, and a model tester
found that a subscriber with a period of 3 s was then never current. A poll reads up to 4,096 packets of a socket, and many buffers of a snapshot,
which a slow C++ subscriber never completed (cpp_subscriber_reads_snapshot_slowly).

Test: `test_input_that_waited_in_the_socket_does_not_make_the_book_current`, `test_recent_input_makes_the_book_current_after_a_long_pause` and
`PacketThatHasWaitedInItsSocketDoesNotMakeTheBookCurrent`. The larger reads have no test of their own.

Cost: A poll behind a backlog takes longer. A backward step of the wall clock makes waiting packets look newer.
