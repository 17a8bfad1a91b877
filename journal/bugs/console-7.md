# console-7: audit rows were misdated or missing

Status: fixed

Found by: a model tester.

Symptom: A retried kill was listed 32 s late and without its attempts. Sign-ins with a wrong token left no
record.

Cause: The console merged only the newest 40 records, and only actions recorded a wrong token.

Fix: It fetches 200 records, or 2,000 if retries fill those, and dates a row by its first attempt. A query
with a wrong token is recorded too, at most once a second.

Test: `test_retried_action_is_listed_with_its_first_time_and_all_attempts` in tests/cluster/test_console.py,
and `test_http_api_requires_the_token_and_exact_arguments`.

Cost: None known.
