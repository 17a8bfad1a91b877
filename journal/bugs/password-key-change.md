# password-key-change: a new `password_key` left a healthy cluster without a working login

Status: fixed

Found by: a model tester.

Symptom: After the documented change of a shared setting, every node was healthy and every login was rejected.

Cause: Nodes compared the key with their peers', but not with the stored password hashes.

Fix: `password_key.fingerprint` in the cluster directory identifies the key. `cluster init` writes it, and so does a healthy
node on a host that lacks it. Nodes, `up` and `restart` refuse another key. The genesis id could not serve: stored state
refers to it, so existing clusters cannot change it. `load_deployment` does not check, so that an edit never blocks a kill.

Test: `test_other_password_key_starts_no_node_until_its_record_is_deleted` in
tests/cluster/test_partial_results.py.

Cost: A key that is changed before this release's first start is not detected.
