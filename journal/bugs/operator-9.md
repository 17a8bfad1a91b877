# operator-9: a restore repeated the sequences and match numbers of an earlier generation

Status: closed, an inherent limit; see docs/guarantees.md.

Result: partly fixed.

Found by: a model tester.

Symptom: After a new generation (operator-9) or an earlier restore (K13), two different trades had the same numbers.

Cause: The next generation was the backup's plus 1, and nothing outside the cluster directory recorded a later one.

Fix: Each host records its highest generation beside the cluster directory. `restore` and `new-generation` start above
it, and the skipped generations count as empty. A first fix took a missing record for generation 0, so a new machine
still repeated numbers (ops-4). There `restore` now refuses without `--generation`.

Test: `test_no_order_of_restores_and_new_generations_repeats_a_number` and
`test_restore_without_a_generation_record_needs_the_generation` in tests/cluster/test_backup_completeness.py. Both fail
without the fix. `test_restore_repeats_no_number_of_a_restore_on_another_machine`, in the same file, shows the open part
and is expected to fail.

Cost: One file beside the cluster directory, and one option for a restore on a new machine.

Open: Numbers still repeat if the operator passes a generation that has run, or returns to a host that has a record
after a later generation ran only on others. The backup and that host are then the same as if it had never run, so no
rule on them can tell. Nor can a clock or a random value keep the two apart: a generation has 8 bits, and a time offset
within its 2^48 sequences would, at the peak rate, use them up within a few years.
Asking the other hosts cannot help either: a restore requires that no node runs, and the hosts that knew the generation
may be the ones that were lost. Every case that this host can see is refused (restores-1).

An attempt required `--generation` in every cluster of several hosts. It refused the released restore procedure on a host
whose record was current, and it closed neither case: a cluster of one host can also have run on another machine, and the
operator's number is still unchecked. It was dropped.
