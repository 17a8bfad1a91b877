# records-9: the request id of an upload was cut at `=`

Status: fixed

Found by: a model tester.

Symptom: `north=1` and `south=1` were both read as `1`.

Cause: The query parser of cpp-httplib keeps only what follows the last `=` of a pair.

Fix: A pair is split at its first `=`. A repeated key in a JSON body, of which the last value won, is refused
too.

Test: `test_request_id_is_never_altered` in tests/cluster/test_request_ids.py.

Cost: None known.
