# export_replaces_symbolic_link: `orders export --output LINK` replaced the link

Status: fixed

Found by: a model tester.

Symptom: The target kept its old rows, and the new file had a wider mode.

Cause: The finished file was renamed over the given path.

Fix: It replaces the link's target, with that file's mode.

Test: `test_export_to_a_link_replaces_its_target_and_keeps_the_mode`.

Cost: None.
