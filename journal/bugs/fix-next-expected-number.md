# fix-next-expected-number: the FIX adapter accepted NextExpectedMsgSeqNum and ignored it

Status: fixed.

Found by: a model tester.

Symptom: The client relied on that field instead of a ResendRequest, and never got a missed Trade.

Cause: The dictionary permits the field, and QuickFIX 1.15.1 does not implement it. MaxMessageSize, RawData, NoMsgTypes, SecureData,
XmlData, Signature and the credentials of a Logon within a session were ignored too.

Fix: It starts a resend, or refuses the Logon if it is too high. The other fields are honored or refused.

Test: `NextExpectedMsgSeqNumStartsAResend` and `RefusesEachLogonFieldThatItCannotHonor`.

Cost: A client that sent a refused field must omit it.
