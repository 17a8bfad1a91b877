# journals-4: a replaced password resumed a session at a gateway without the sequencer

Status: partly fixed. It remains if no node that the gateway hears knows of the reset: it hears neither the sequencer,
nor a gateway with every group, nor an account service that has applied the reset since its start. That looks exactly
like an outage, in which logged-in accounts must be able to cancel. The resume also needs the session's name, can only
cancel, and is closed as soon as the change arrives.

Found by: a model tester.

Symptom: One gateway was cut off from the sequencer while a password was reset. The old password resumed its session
there and canceled an order.

Cause: The exception for a sequencer outage applied whenever this gateway's channel was silent.

Fix: It applies only after 150 ms in which no other gateway has reported having every group, and only if no account
service reports a change of that login that the gateway lacks. The engines could close the remainder only if a reset
waited for all of them, as a control does. A leaked password could then not be replaced with success while an engine is
down, so that was not built.

Test: `LoginTest.ResumeIsNotConfirmedWhileAnotherGatewayHasTheSequencer` and
`ResumeWithoutSequencerWaitsIfAnAccountServiceHasSeenItsLoginChange`; without the fix the resume is accepted.
`test_replaced_password_cannot_resume_at_a_gateway_that_hears_only_engines` shows the remainder, as an expected failure.

Cost: A resume in an outage starts 150 ms later. Each resume sends a datagram to each account service.
