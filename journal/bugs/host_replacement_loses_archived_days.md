# Replacing each host in turn loses the archived days

Status: fixed

Found by: a model tester.

Symptom: With the default archive on each host, the archived day and the start of the open one were gone after three moves, although `orders coverage`
had shown no gap.

Cause: Peers offered only files that were not archived, and `move` ignored the record.

Fix: A new replica also copies its peers' archives, of every generation. Until it has, it reports `record_filling`, and `move` does not count it as a
copy.

Test: `test_archives_on_each_host_survive_the_replacement_of_all_hosts`.

Cost: The next move of an engine's replica waits for that copy, which is limited to 100 MB/s.
