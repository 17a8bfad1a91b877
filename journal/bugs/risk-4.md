# risk-4: orders that were sent directly after the login got `message_rate_limit`

Status: fixed. history-9 is the same bug, and risk-7 has the same fix.

Found by: model testers of exposure and of client histories.

Symptom: An account that had sent nothing lost the share of its burst that its login took, and all of it after 1 s
(risk-4). A login after an idle second lost up to 80% of the burst (risk-7).

Cause: The new owner deducted an estimate of the last second's requests. The estimate covered up to two seconds and
ignored the refill. It was deducted at the activation, also when it was 0, while held orders took their tokens at their
earlier arrival times.

Fix: With each order of a rate-limited account, the gateway tells the engine when the bucket will be full
(`RateLimitUpdate`). A fence reply has what remains of that time, so the new owner continues the bucket instead of
estimating it. A full bucket changes nothing. The first version counted all orders that had waited for a slow reply as
one burst (orders-6); after 100 ms they now keep their arrival times. No estimate from the engine's two counters can be
both safe and exact, because they do not say when the requests came.

Test: `ControlTest.OrdersThatWaitForALoginHaveTheWholeBurst` (without the fix all early orders were refused) and
`NewLoginHasExactlyTheTokensThatHaveRefilled` (0 to 8 orders were accepted, instead of 3 or 10), and
`OrdersWithinTheRateAreNoBurstAfterASlowFenceReply`.

Cost: 16 more bytes in the engine's log for each order of a rate-limited account. The engine stores the time in former
padding, so old logs and checkpoints are unchanged. A new login can find the bucket emptier by the transit time of the
last order and of the fence reply. While a fence takes over 100 ms, the old and the new session can each use the rate.
