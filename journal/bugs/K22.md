# K22: the stream stalls when background work falls behind

Status: partly fixed. The known ways in which one slow node stalls the others are gone; a host without enough CPU still
refuses orders. At the peak with 4% of every CPU withheld, `pinned` refused none, and `fleet` did in [some runs](../fault-table.md).

Found by: a model that read the project's records; a model tester of the stream named the cause below as a lead.

Symptom: with too few CPUs, gateways refused orders for seconds, and logins waited for lagging account services.

Cause: partly a lack of capacity, in which refusing is right. Two causes spread one slow node's delay to the others: a
new leader published up to 3.84 million events again for one lagging subscriber, while current gateways got nothing new;
and logins stayed with a lagging account service (core-4).

Fix: a new leader repeats at most 65,536 events, and a subscriber that is further behind repairs its own gap. Capacity
was not tuned, and the peak load with four background CPUs was not measured again.

Test: `PublisherTest.NewLeaderDoesNotDelayTheStreamForASubscriberThatIsFarBehind`. Without the fix, a new event waits
for the 150,000 repeated ones. One run of `kestrel bench --rate 400000 --duration 15 --fault sequencer-crash`, confined
to four CPUs of a busy host, had one view change and recovered in 20.5 ms.

A leader or responder that lacks CPU time [now loses its role](../starved-replicas.md).

The remainder is capacity: in `fleet`, a sequencer replica shares its CPU with four engine replicas, so withheld time delays its events, and a gateway whose stream is behind
must refuse orders. `test_disk_stall_at_peak_on_contended_cpus_refuses_no_order` has the faults of the last run that refused any. It needs a whole host, is expected to fail, and has not run at the peak.

[The repair storm](../repair-storm.md) had further causes, which are fixed.

Cost: after an election, a subscriber that is far behind uses gap repair.
