# next-id-of-held-request: an Account Query gave the next UserRefNum 0

Status: fixed.

Found by: a model tester of the core, as a lead.

Symptom: While a request with the invalid number 4,294,967,295 was held, the answer wrapped to 0.

Cause: The answer covered every held request, although an invalid number is never used up.

Fix: It covers only valid numbers.

Test: `AccountQueryTest.HeldRequestWithAnInvalidIdDoesNotRaiseTheNextId`; without the fix the answer was 0.

Cost: None.
