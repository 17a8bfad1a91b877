# rotation_step_ignores_paused_node: `rotate-secret` took the next step while a paused node lacked the last

Status: fixed

Found by: a model tester.

Symptom: `activate` exited with 0, and `restart` then failed at that node.

Cause: A node that did not answer counted as stopped.

Fix: Only a node of this host without a process does. Any other must answer.

Test: `test_step_is_refused_while_a_paused_node_may_lack_the_last`.

Cost: A step needs every node of the other hosts running.
