"""Each invalid input gets its specific answer and changes no state."""

import contextlib
import socket

import pytest

from kestrel_client import RejectReason, ouch, parse_price, soup
from kestrel_client.messages import (
    AccountQuery, CancelOrder, DisableOrderEntry, EnableOrderEntry, EnterOrder, MassCancel,
    MassCancelResponse, Rejected, ReplaceOrder,
)
from support.cluster import run_kestrel
from support.session import FULL_QUANTITY, PRICE, SYMBOLS, RawSession, open_session, send_login

MAX_QUANTITY = 999_999
MAX_PRICE = parse_price("199999.99")
MINIMUM_QUANTITY_OPTION = ((3, (100).to_bytes(4, "big")),)
MAX_FLOOR_OPTION = ((5, (100).to_bytes(4, "big")),)

INVALID_ORDERS = [
    ({"quantity": 0}, RejectReason.INVALID_QUANTITY),
    ({"quantity": MAX_QUANTITY}, RejectReason.INSUFFICIENT_BALANCE),
    ({"quantity": MAX_QUANTITY + 1}, RejectReason.INVALID_QUANTITY),
    ({"quantity": 2**32 - 1, "price": 2**64 - 1}, RejectReason.INVALID_QUANTITY),
    ({"price": 0}, RejectReason.INVALID_PRICE),
    ({"price": MAX_PRICE, "quantity": MAX_QUANTITY}, RejectReason.OUTSIDE_PRICE_BAND),
    ({"price": MAX_PRICE + 1}, RejectReason.INVALID_PRICE),
    ({"price": 2**31 - 2}, RejectReason.INVALID_PRICE),  # One below the price of a market order.
    ({"price": 2**32 + PRICE}, RejectReason.INVALID_PRICE),  # Valid if truncated to 32 bits.
    ({"price": 2**63, "quantity": 2}, RejectReason.INVALID_PRICE),  # The product wraps to 0.
    ({"price": parse_price("89.99")}, RejectReason.OUTSIDE_PRICE_BAND),
    ({"price": parse_price("110.01")}, RejectReason.OUTSIDE_PRICE_BAND),
    ({"price": PRICE + 1}, RejectReason.INVALID_TICK),
    ({"symbol": "UNKNOWN"}, RejectReason.UNKNOWN_SYMBOL),
    ({"symbol": ""}, RejectReason.UNKNOWN_SYMBOL),
    ({"symbol": "\0" * 8}, RejectReason.UNKNOWN_SYMBOL),
    ({"side": "X"}, RejectReason.INVALID_SIDE),
    ({"time_in_force": "5"}, RejectReason.UNSUPPORTED_TIME_IN_FORCE),
    ({"display": "X"}, RejectReason.INVALID_DISPLAY),
    ({"display": "N"}, RejectReason.INVALID_DISPLAY),
    ({"capacity": "X"}, RejectReason.INVALID_CAPACITY),
    ({"sweep": "Y"}, RejectReason.SWEEP_NOT_ALLOWED),
    ({"cross": "S"}, RejectReason.INVALID_CROSS),
    ({"extra_options": MINIMUM_QUANTITY_OPTION}, RejectReason.INVALID_MINIMUM_QUANTITY),
    ({"extra_options": MAX_FLOOR_OPTION}, RejectReason.UNSUPPORTED_OPTION),
    ({"account_index": 1}, RejectReason.ACCOUNT_NOT_AUTHORIZED),
    ({"account_index": 255}, RejectReason.ACCOUNT_NOT_AUTHORIZED),
]

# Order 1 is open.
INVALID_REQUESTS = [
    (EnterOrder(0, "B", 1, SYMBOLS[0], PRICE), RejectReason.INVALID_ORDER_ID),
    (ReplaceOrder(1, 2, FULL_QUANTITY + 1, PRICE), RejectReason.INSUFFICIENT_BALANCE),
    (ReplaceOrder(1, 3, 1, MAX_PRICE), RejectReason.OUTSIDE_PRICE_BAND),
    (ReplaceOrder(1, 4, 1, PRICE + 1), RejectReason.INVALID_TICK),
    (MassCancel(5, symbol="UNKNOWN"), RejectReason.UNKNOWN_SYMBOL),
    (MassCancel(6, side_filter="X"), RejectReason.INVALID_SIDE),
    (MassCancel(7, extra_options=MINIMUM_QUANTITY_OPTION), RejectReason.UNSUPPORTED_OPTION),
    (DisableOrderEntry(8), RejectReason.UNSUPPORTED_REQUEST),
    (EnableOrderEntry(9), RejectReason.UNSUPPORTED_REQUEST),
    (CancelOrder(1, account_index=1), RejectReason.ACCOUNT_NOT_AUTHORIZED),
    (AccountQuery(extra_options=MINIMUM_QUANTITY_OPTION), RejectReason.UNSUPPORTED_OPTION),
]

VALID_ORDER = ouch.encode_message(EnterOrder(2, "B", 1, SYMBOLS[0], PRICE))
MALFORMED_MESSAGES = [
    (b"", "message is empty"),
    (b"?", "message type is unknown"),
    *((VALID_ORDER[:size], "message is truncated") for size in range(1, len(VALID_ORDER))),
    (VALID_ORDER + b"\0", "appendage length differs"),
    (VALID_ORDER[:-2] + b"\xff\xff", "appendage length differs"),
    (VALID_ORDER[:-2] + b"\0\2\x09\x1c", "option length is 0 or exceeds"),
    (VALID_ORDER[:-2] + b"\0\2\x01\x1c", "option value has the wrong size"),
]
MALFORMED_PACKETS = [
    *((soup.encode_packet(soup.UNSEQUENCED_DATA, message), expected_text)
      for message, expected_text in MALFORMED_MESSAGES),
    (b"\0\0", "packet length is 0"),
    (b"\xff\xffU", "payload exceeds 1024 bytes"),
    (soup.encode_packet(b"?"), "unexpected packet type 0x3f after login"),
    (soup.encode_login_request("U00001", ""), "unexpected packet type 0x4c after login"),
]
MALFORMED_LOGINS = [
    (soup.encode_packet(soup.UNSEQUENCED_DATA, VALID_ORDER), "type 0x55 before login"),
    (soup.encode_packet(soup.LOGIN_REQUEST, b"U00001"), "login packet has the wrong length"),
    (soup.encode_login_request("U00001", "", soup.SessionPosition("", 2**64)),
     "sequence number is not an unsigned 64-bit decimal"),
]


@contextlib.contextmanager
def expect_unchanged_account(cluster):
    """Yield a session of account 1, whose only order must be the same afterwards."""
    session = open_session(cluster)
    order_id = session.enter_order(10)
    yield session
    assert cluster.fetch_metrics("gateway", "gateway_orders_approved_total") == [1, 0]
    resumed_session = send_login(cluster, position=session.position)
    resumed_session.expect_login()
    resumed_session.wait_for_exposure(reserved=10 * PRICE)
    new_session = open_session(cluster, gateway_index=1)
    assert new_session.restated_orders == {order_id: 10}
    new_session.spend_remaining_balance(FULL_QUANTITY - 10)


def expect_disconnect(session, data, expected_text):
    session.socket.sendall(data)
    assert expected_text in session.expect_packet(soup.DEBUG).decode(), data
    assert session.receive_packet() is None


def test_invalid_order_gets_its_reject_reason(start_exchange):
    with expect_unchanged_account(start_exchange()) as session:
        for fields, reason in INVALID_ORDERS:
            session.expect_order_reject(reason, **fields)


def test_other_invalid_request_gets_its_reject_reason(start_exchange):
    with expect_unchanged_account(start_exchange()) as session:
        for request, reason in INVALID_REQUESTS:
            session.send_requests(request)
            assert session.expect_report(Rejected).reason == reason, request


def test_maximum_price_and_quantity_trade_without_overflow(start_exchange, tmp_path):
    instruments_path = tmp_path / "instruments.csv"
    instruments_path.write_text(f"symbol,tick_size,reference_price\n{SYMBOLS[0]},0.01,199999.99\n")
    balance = MAX_QUANTITY * MAX_PRICE
    cluster = start_exchange(options=["--instruments", instruments_path], balance=balance)
    open_session(cluster, 1).enter_order(MAX_QUANTITY, price=MAX_PRICE)
    seller = open_session(cluster, 2)
    seller.execute_order(MAX_QUANTITY, side="S", price=MAX_PRICE)
    seller.wait_for_exposure(filled=balance)


def test_cannot_cancel_or_replace_an_order_of_another_account(start_exchange):
    cluster = start_exchange()
    with expect_unchanged_account(cluster):
        session = open_session(cluster, 2)
        session.send_requests(CancelOrder(1), ReplaceOrder(1, 2, 5, PRICE), MassCancel(3))
        # OUCH gives no reply for an unknown order, so the next report answers the mass cancel.
        session.expect_report(MassCancelResponse, order_id=3)


def test_malformed_packet_gets_its_message_and_a_disconnect(start_exchange):
    cluster = start_exchange()
    with expect_unchanged_account(cluster) as first_session:
        for data, expected_text in MALFORMED_LOGINS:
            expect_disconnect(RawSession(cluster.gateways[0]), data, expected_text)
        for data, expected_text in MALFORMED_PACKETS:
            session = send_login(cluster, position=first_session.position)
            session.expect_login()
            expect_disconnect(session, data, expected_text)


def test_frame_that_a_disconnect_truncates_is_discarded(start_exchange):
    with expect_unchanged_account(start_exchange()) as session:
        session.socket.sendall(soup.encode_packet(soup.UNSEQUENCED_DATA, VALID_ORDER)[:-1])
        session.socket.shutdown(socket.SHUT_WR)
        assert session.receive_packet() is None


@pytest.mark.parametrize("old_text, new_text, expected_texts", [
    ("version = 2", "version = 7", ["version", "7"]),
    ("mtu = ", "mut = ", ["cluster.toml", "mut"]),
    ("mtu = ", "mtu = -", ["mtu", "1280"]),
    ("replicated", "sometimes", ["durability", "fsync"]),
    ("engine-1-2", "engine-1-1", ["engine-1-"]),
    ("[stream]", "[stream", ["cluster.toml"]),
])
def test_wrong_config_is_named_and_starts_nothing(init_cluster, old_text, new_text, expected_texts):
    cluster = init_cluster()
    config_path = cluster.directory / "edited-cluster.toml"
    config_path.write_text(cluster.config_path.read_text().replace(old_text, new_text))
    paths = set(cluster.directory.rglob("*"))
    for arguments in [("cluster", "up"), ("engine", "--node", "engine-0-0", "--config")]:
        error_text = run_kestrel(*arguments, config_path, expected_exit_code=1).stderr
        for expected_text in expected_texts:
            assert expected_text in error_text.replace(str(cluster.directory), "")
    assert set(cluster.directory.rglob("*")) == paths
    assert not cluster.list_shared_memory_files()
