# stream-7: an account service was healthy with an empty disk, and a crash then blocked every login

Status: fixed.

Found by: a model tester of the stream.

Symptom: both account services were replaced in turn, and each copied its peer. After one crash of both processes they
stayed `recovering`.

Cause: a copied set of ledgers was checkpointed only after `ledger_checkpoint_event_count` events, although the journal
no longer reached back to the start.

Fix: the service writes a checkpoint as soon as the copy is consistent, and is `recovering` until that is durable. It
serves snapshots meanwhile.

Test: `AccountServiceTest.CopiedLedgersAreDurableOnceTheServiceIsHealthy`. Without the fix, the service is `ready`
before any write.

Cost: one checkpoint after each copy.
