# Every catch-up gains on the load

After a sequencer crash at 3 million orders/s, the restarted replica needed 23 to 29 s, and at 3.5 million it never caught up
([peak-1](bugs/peak-1.md)). A model's study measured each of the first three changes alone, in `fleet`.

| Change | Alone | As built |
|---|---|---|
| Keep the credit that waited for a send interval or a file read | 5.5 and 7.0 s | At most 256 KiB. Keeping it at a full window too overloads a slow link |
| Read 2 MiB of log instead of 256 KiB | 10.5 s | Also one block ahead |
| Apply 32 KiB a poll while replaying | A second failure stopped commits for under 0.5 s, not 2 to 3.5 | Plus the new entries once the log is current, up to 256 KiB. A time limit would need a clock inside a poll, which the simulator lacks |
| A surplus that grows with the load | 11.0 s, and `SlowLinkTest` failed | The round trip still limits it |

The last change still failed `SlowLinkTest`, with a queue of 50.2 ms against 50. The smoothed round trip showed the queue too late, so the limit
now uses the newest sample if that is higher. Less kept credit, my first guess, changed nothing.

## Health

A backup that was paused for 2 s stayed 90 MB behind for over 20 s and reported healthy. It now times how long it takes to apply a
sampled commit index of the leader. A limit in bytes would depend on the load, and the age of the applied entry is a minute in an idle
group. A lagging backup also no longer tells gateways where the stream ends.

## Backfill

Backfill fetched events of 64 bytes, which the peer decoded and the receiver encoded and indexed again, usually from the new leader and on the thread
that read its log. Closed files are equal on all replicas, so they are now copied as they are, and verified before the rename. The
log's reads have their own thread. The copy slows down while the replica's log is behind, but does not stop: installing a checkpoint can
wait for the journal. Fetching events remains for the live file, and for files that no peer has whole.

A copy was synced once, at its end. In `sequencer-crash-late`, one such file took 4 s, and the replica was healthy after 12 s. With a sync for each 8 MiB, each of the five
files took 1 s, and it was healthy after 9 s (one run each, `pinned`, steal 0.3% and 0.7%). The transfer, at up to 330 MB/s, and the verification of a file still do not overlap.
