# connectors-7: a resume dropped the last Modify

Status: fixed.

Found by: a model tester.

Symptom: A side went from `T` to `S` and back, and the connection was lost after the gateway had read the first Modify.
The order stayed at `S`.

Cause: Both libraries compared the requested side with the side before the replay, and found nothing to resend.

Fix: An order whose side changes overlapped gets its last Modify again at each resume. A Modify without effect has no
reply.

Test: `SideChangeTest` (since [exclusions-2](exclusions-2.md)) and its Python twin; without the fix nothing is
resent.

Cost: None known.
