# history-engine-id: `kestrel verify` shifted by an engine id from the file

Status: fixed

Found by: the fuzzer.

Symptom: An engine record with `engine_id` 255 and a valid checksum caused a shift by 255, which is undefined.

Cause: The reader passed the id to the checks, which use it as a bit of an engine mask.

Fix: The reader refuses an id of 64 or more as corruption.

Test: `test_engine_record_needs_a_valid_engine_id`.

Cost: None.
