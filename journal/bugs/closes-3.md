# closes-3: a former leader's log fails a stopped cluster's backup

Status: open

Found by: a model tester.

Symptom: A leader crashed with an uncommitted match. The other two replicas served without a further match, and stopped
cleanly. `backup` then failed. 452669b does not have this.

Cause: That of [reruns-1](reruns-1.md). Since [versions-4](versions-4.md), the check reads the logs of earlier views
too.

Fix: None was tried. The fix of versions-4 stays, because that bug lost a trade. The backup succeeds while the engine
has a leader.

Test: That of reruns-1, which has the same three logs apart from their views.

Cost: None.
