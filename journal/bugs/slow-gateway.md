# slow-gateway: a gateway that lacks CPU time keeps its sessions

Status: open

Found by: a model tester.

Symptom: Its clients see long round trips and refusals, while other gateways are idle ([the measurements](../scaling.md)).

Cause: It still sends heartbeats, so no library fails over. Replicas hand over their role in that state; gateways have no such rule.

Fix: None yet.

Test: None: it needs a host that withholds CPU time from one process under load.

Cost: None.
