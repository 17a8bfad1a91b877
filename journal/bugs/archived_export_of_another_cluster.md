# A shared archive shows another cluster's orders

Status: fixed

Found by: a model tester.

Symptom: `orders export --generation 0` returned the executions of the only cluster that had archived that generation.

Cause: The directory was selected by its generation alone.

Fix: The manifest has a keyed tag of the cluster. See [the archive's manifest](../archive-manifest.md).

Test: `test_shared_archive_shows_no_other_clusters_orders`.

Cost: An archive of 0.4.0 is refused on a host that lacks its generation's genesis, and the error names the path for it.
