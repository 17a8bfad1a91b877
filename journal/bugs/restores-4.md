# restores-4: the console rounded sequences and epochs from generation 32 on

Status: fixed

Found by: a model tester.

Symptom: The console confirmed a deposit at sequence 28147497671065610 instead of 28147497671065607.

Cause: `response.json()` converts every number to a double.

Fix: The console's only parser of responses keeps an integer above 2^53 as a string. The commands and the API were exact.
Prometheus has only doubles, so its two sequence gauges stay rounded; docs/monitoring.md names the exact source.

Test: `test_sequences_above_the_precision_of_a_double_are_exact` in tests/cluster/test_console.py; it fails without the fix.

Cost: One more pass over each response in the browser.
