# ops-6: `new-generation --genesis` installed the files of an abandoned attempt

Status: fixed

Found by: a model tester.

Symptom: The command exited with 0, but the host had an outdated trade journal, or a genesis that lacked a deposit.

Cause: Any staged file with the generation's number counted as this installation's.

Fix: A file names the genesis to which the complete staged journals belong. With another genesis they are removed, and
the replica copies the journal from its peers. The staged genesis is always rewritten.

Test: `test_files_of_an_abandoned_attempt_are_not_installed` in tests/cluster/test_new_generation.py; both cases fail
without the fix.

Cost: None known.
