"""Buys 100 shares. Usage: enter_order.py USERNAME PASSWORD SYMBOL PRICE HOST:PORT..."""

import sys

import kestrel_client as kestrel

username, password, symbol, price, *gateway_addresses = sys.argv[1:]

with kestrel.Client(gateway_addresses, username, password) as client:
    order_id = client.enter_order(symbol, kestrel.Side.BUY, 100, kestrel.parse_price(price))
    is_answered = False
    while (events := client.poll_events(timeout=1.0)) or not is_answered:
        for event in events:
            is_answered |= getattr(event, "order_id", None) == order_id
            match event:
                case kestrel.Accepted():
                    print(f"order {event.order_id} accepted at {kestrel.format_price(event.price)}")
                case kestrel.Executed():
                    print(f"order {event.order_id} executed {event.quantity}")
                case kestrel.Rejected():
                    print(f"order {event.order_id}: {kestrel.RejectReason(event.reason).name}")
                case kestrel.OrderResolution():  # After a login or a failover.
                    print(f"order {event.order_id} is {event.state.name}")
