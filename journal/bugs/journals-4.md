# journals-4: a replaced password resumed a session at a gateway without the sequencer

Status: fixed

Found by: a model tester.

Symptom: One gateway was cut off from the sequencer while a password was reset. The old password resumed its session
there and canceled an order.

Cause: A resume needs no sequencer, so that clients can cancel in its outage. A gateway cannot tell that outage from a
partition, behind which a reset can commit.

Fix: The change of an existing login is confirmed only once every engine has applied it. Without the sequencer, a resume
waits until one engine has answered, through its log, that the gateway lacks no such change. A cancel needs an engine
anyway. Two earlier fixes asked the other gateways and the account services, which left the bug to a gateway that heard
only engines.

Test: `test_replaced_password_cannot_resume_at_a_gateway_that_hears_only_engines`,
`LoginTest.ResumeWithoutSequencerWaitsIfAnEngineHasItsLoginChange` and
`ResumeIsNotConfirmedWhileAnotherGatewayHasTheSequencer`; without the fix the resume is accepted.
`EngineTest.LoginChangesSurviveACheckpoint` covers a restart.

Cost: While an engine is down, `login update` and `login reset-password` exit with 2, and only a repeat after its return
prints the password. No login completes in that time anyway. A resume in an outage starts 150 ms later. An engine's
checkpoint grows by 488 bytes.
