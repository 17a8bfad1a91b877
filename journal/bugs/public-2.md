# public-2: different request ids in a legacy encoding collided, and the second transfer was dropped

Status: fixed

Found by: a model tester.

Symptom: Two deposits whose ids differed in one ISO 8859-1 letter both exited with 0, and the balance changed
once.

Cause: The command replaced each byte that is not UTF-8 with U+FFFD when it wrote the JSON body.

Fix: The command and the API refuse a request id that is not UTF-8.

Test: `test_request_id_is_never_altered` in tests/cluster/test_request_ids.py; on 22a83c2 the command exited
with 0.

Cost: None known.
