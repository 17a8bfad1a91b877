# K37: a plain client got no reject while an engine was down

Status: fixed for orders of the other engines. For an order of the engine that is down, no true answer exists: only that
engine knows whether the request is the resend of a live order, and a client that gets a reject enters the order again.

Found by: the developers' own records.

Symptom: After a new login, orders got no `unavailable` at `login_timeout`, for as long as any engine was down.

Cause: Every reject waited for every engine's fence.

Fix: A reject is sent once the order's own engine has confirmed the fence with a lower highest id.

Test: `PlainClientTest.OrderForAFencedEngineIsRejectedWhileAnotherEngineIsDown`; without the fix no reject arrives.

Cost: None known.
