# break_limit_error_names_instruments: The limit of trade breaks was reported as that of instruments

Status: fixed

Found by: a model tester.

Symptom: The day's 30,001st break got "the exchange has the maximum of 65,535 instruments".

Cause: That text was the default for a full table.

Fix: A break has its own text.

Test: `DescribeRefusalCauseTest.NamesTheLimitOfBreaks`.

Cost: None.
