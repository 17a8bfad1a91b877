# clients-3: the automatic return left a working session for a gateway where no login could complete

Status: fixed.

Found by: a model tester.

Symptom: During an outage of the sequencer or of both account services, or a stream gap at the first gateway, a client
gave up its session and could neither trade nor cancel.

Cause: A gateway answered the libraries' probe unless it was draining or isolated.

Fix: It answers only if a read barrier has passed, its stream has no gap, every engine answers, and an account service
has replied since the probe arrived. Released libraries benefit too.

Test: `LoginTest.ProbeIsAnsweredOnlyIfALoginCouldComplete`; without the fix each outage gets the answer.

Cost: A probe sends one datagram to each account service.
