# K25-ouch: stale clients made a gateway refuse the right password

Status: fixed.

Found by: a model, as the twin of the same fault in the admin node.

Symptom: Beside more than 16 clients with a wrong password at its address, a login with the right one was closed with
"too many failed logins from this address".

Cause: The throttle had 16 places for waiting logins, and refused the rest.

Fix: The rest wait for a later round, so the rate of guesses stays 64 a second. A repetition of a rejected password
reveals nothing, and takes no place.

Test: `LoginTest.ThrottleBoundsGuessesAndNeverRefusesTheRightPassword`; without the fix the right password's connection
is closed.

Cost: A table of about 270 KiB in each gateway.
