# ledgers-4: a recovering account service was reported as broken links

Status: fixed.

Found by: a model tester.

Symptom: `cluster status` named broken links with every gateway on an intact network, while a service caught up.

Cause: a service that was not ready ignored the probes of desk-16.

Fix: it answers a probe, and says that it is not ready. A gateway counts that for the link, but not as a service that
can complete a login.

Test: `AccountServiceTest.AnswersALinkProbeWhileItRecovers`. Without the fix, there is no reply.

Cost: a snapshot reply is 8 bytes longer.
