# xfail-in-setup: an expected failure came from the test's set-up

Status: fixed. The product was right to refuse.

Found by: a run of the expected failures with `--runxfail`.

Symptom: `test_restore_repeats_no_number_of_a_restore_on_another_machine` failed at its second `restore`, and so did not
show the open part of [operator-9](operator-9.md).

Cause: The test also removed the marker of generation 0, which `restore` needs since [restores-1](restores-1.md). Its
`xfail` accepted any exception.

Fix: The test keeps that marker. Every strict `xfail` accepts only the `pytest.fail` that names its bug's symptom.

Test: With `--runxfail`, the test reports that both restores assigned the same sequence.

Cost: None.
