# journals-4: a replaced password resumed a session at a gateway without the sequencer

Status: partly fixed. A gateway that hears neither the sequencer nor a gateway with every group cannot tell a partition
from an outage. It then either accepts a resume on the last known password, or breaks the promise that logged-in
accounts can cancel without the sequencer. It does the former; the resume also needs the session's name, and the session
is closed as soon as the change arrives.

Found by: a model tester.

Symptom: One gateway was cut off from the sequencer while a password was reset. The old password resumed its session
there and canceled an order.

Cause: The exception for a sequencer outage applied whenever this gateway's channel was silent.

Fix: It applies only after 150 ms in which no other gateway has reported having every group.

Test: `LoginTest.ResumeIsNotConfirmedWhileAnotherGatewayHasTheSequencer`; without the fix the resume is accepted.
`test_replaced_password_cannot_resume_at_the_only_gateway` shows the remainder, as an expected failure.

Cost: A resume in an outage starts 150 ms later.
