# fix_reports_expiry_as_canceled: While `day end` waited for an engine, FIX reported an expired order as Canceled

Status: fixed

Found by: a model tester.

Symptom: A logon or failover during the close got OrdStatus 4 for an order that another engine had expired.

Cause: A gateway announces the day's end only once every engine has confirmed it.

Fix: Its end marker has the option MarketClosing from the request on, and the order is then Done for Day.

Test: `test_order_that_expired_while_the_market_is_closing_is_not_reported_as_canceled`.

Cost: None. A gateway of 0.4.0 does not send the option.
