# memory-1: FIX integers were read modulo 2^32

Status: fixed.

Found by: a model tester.

Symptom: The tag 4294967340 was taken for Price, and MsgSeqNum 4294967298 for 2.

Cause: QuickFIX's integer conversion has no overflow check.

Fix: The scan that precedes each parse checks tags and integer fields, and the framer checks BodyLength.

Test: `test_missing_header_fields_and_large_integers_are_rejected`, which fails on 22a83c2, and
`FailsForInputThatCannotBeFramed`.

Cost: None known.
