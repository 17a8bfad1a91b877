# status-reports-silence-gateway: a market halt silences a gateway whose sessions subscribe to statuses

Status: fixed

Found by: a model tester.

Symptom: With 12,000 instruments and 10,000 sessions that have sent `+report_status`, `market halt` silenced the gateway for 35 s. Every session was closed, and cancel on disconnect canceled a bystander's order.

Cause: Each instrument's event wrote a report to each subscriber at once: 120 million in a few steps.

Fix: `StatusPublisher` stores each change once, and each subscriber has an index. A step writes about 8,192 reports, fewer while other output is late, and a subscriber that is far behind gets them as fast as it reads.
The same run then had a silence of 0.05 s and no closed session. Both are single runs on three CPUs, which the client shared.

Test: `TradingStatusTest`.

Cost: In such a burst, a status can follow reports that are newer. That run's one Python client read 68 million statuses in 60 s. A session that lacks 1,048,576 changes is closed.
