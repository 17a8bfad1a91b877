# cpp_client_lacks_documented_options: the C++ `Client` could not set `reports_trading_status` or `max_output_delay`

Status: fixed

Found by: a model tester.

Symptom: The manual's options did not compile.

Cause: `ClientOptions` lacked them.

Fix: It has both.

Test: `RequestsTradingStatusesIfItsOptionIsSet`.

Cost: None.
