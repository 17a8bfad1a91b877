# packaged_manual_has_broken_links: the package's manual linked to files that it lacked

Status: fixed

Found by: a model tester, who set up a venue from the manual.

Symptom: 29 links had no target, among them every known issue and the Prometheus rules.

Cause: The package had neither the journal nor the references of the tests and benchmarks, and had the rules in another directory.

Fix: It installs them beside the manual.

Test: `test_every_link_of_the_packaged_manual_has_a_target`.

Cost: The package has about 900 more small text files. Links from the references and the journal to source files still need a checkout.
