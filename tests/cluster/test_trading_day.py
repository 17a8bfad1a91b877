"""Runs a whole day through the public interfaces: the `kestrel` command and the Python client."""

import collections

import pytest

from kestrel_client import (
    Accepted, AccountReady, Canceled, Client, Executed, Rejected, RejectReason, SessionConfig, Side,
    format_price, parse_price,
)
from support.risk_desk import RiskDesk
from support.waiting import TIMEOUT_SECONDS, wait_for_value, wait_until

BUYER_ID = 1001
SELLER_ID = 1002
PRICES = {"ACME": parse_price("50"), "GLOBEX": parse_price("20")}


class TradingDay:
    def __init__(self, cluster):
        self.cluster = cluster
        self.desk = RiskDesk(cluster)

    def import_reference_data(self, directory):
        for group, text in [
            ("account", '\ufeffAccount ID,Balance\r\n1001,"10,000.00"\r\n1002,"50,000.00"\r\n'),
            ("instrument", "Symbol;Tick Size;Reference Price\r\nACME;0,01;50\r\nGLOBEX;0,05;20"),
        ]:
            path = directory / f"new-{group}s.csv"
            path.write_text(text)
            assert self.desk.apply_action(f"{group} import", path)["row_count"] == 2
        self.buyer = self.create_client("BUYER", BUYER_ID, self.cluster.gateway_addresses)
        self.seller = self.create_client("SELLER", SELLER_ID, self.cluster.gateway_addresses[::-1])

    def create_client(self, username, account_id, addresses):
        password = self.desk.apply_action("login create", username, account_id)["password"]
        config = SessionConfig(silence_timeout=TIMEOUT_SECONDS, login_timeout=TIMEOUT_SECONDS)
        client = Client(addresses, username, password, config=config)
        client.wait_for_event(AccountReady, TIMEOUT_SECONDS)
        return client

    def expect_buyer_event(self, event_type, **fields):
        return self.buyer.wait_for_event(event_type, TIMEOUT_SECONDS, **fields)

    def enter_buy(self, symbol, quantity, expected_type=Accepted, **expected_fields):
        order_id = self.buyer.enter_order(symbol, Side.BUY, quantity, PRICES[symbol])
        return self.expect_buyer_event(expected_type, order_id=order_id, **expected_fields).order_id

    def execute_sell(self, symbol, quantity):
        order_id = self.seller.enter_order(symbol, Side.SELL, quantity, PRICES[symbol])
        self.seller.wait_for_event(Executed, TIMEOUT_SECONDS, order_id=order_id, quantity=quantity)

    def execute_trade(self, symbol, quantity):
        order_id = self.enter_buy(symbol, quantity)
        self.execute_sell(symbol, quantity)
        self.expect_buyer_event(Executed, order_id=order_id, quantity=quantity)

    def expect_buyer_view(self, gateway, balance, reserved, filled):
        def fetch_amounts():
            view = self.desk.fetch_gateway_view(BUYER_ID)
            return [view[name] for name in ("gateway", "balance", "reserved", "filled")]

        wait_for_value(fetch_amounts,
                       [gateway, *(f"{amount}.0000" for amount in (balance, reserved, filled))])

    def reconcile_export(self, after, through, expected_filled):
        rows = self.desk.export_trades("--after", after, "--through", through)
        assert set(collections.Counter(row["match_number"] for row in rows).values()) == {2}
        for account_id in (BUYER_ID, SELLER_ID):
            exported = sum(int(row["quantity"]) * parse_price(row["price"])
                           for row in rows if int(row["account_id"]) == account_id)
            ledger = self.desk.fetch_json("account balance", account_id, "--sequence", through)
            assert format_price(exported) == ledger["filled"] == f"{expected_filled}.0000"


@pytest.mark.parametrize("has_failover", [False, True])
def test_trading_day(start_exchange, tmp_path, transport, has_failover):
    cluster = start_exchange(options=["--admins", 2])
    day = TradingDay(cluster)
    desk = day.desk

    day.import_reference_data(tmp_path)
    day.execute_trade("ACME", 40)
    day.execute_trade("GLOBEX", 50)

    # Hit a limit, and the balance.
    desk.apply_action("account set-limits --max-order-quantity 100", BUYER_ID)
    day.enter_buy("GLOBEX", 101, Rejected, reason=RejectReason.ORDER_QUANTITY_LIMIT)
    order_id = day.enter_buy("ACME", 100)
    day.enter_buy("ACME", 41, Rejected, reason=RejectReason.INSUFFICIENT_BALANCE)
    day.expect_buyer_view("gateway-0", balance=10_000, reserved=5_000, filled=3_000)

    # Kill and reinstate.
    # With both URLs, a kill that takes 400 ms is also sent to admin-1, and has a second record.
    desk.apply_action("account kill", BUYER_ID,
                      f"--url=http://{cluster.nodes['admin-0'].http_address}")
    day.expect_buyer_event(Canceled, order_id=order_id, reason="S")
    if has_failover:
        # A kill waits only 100 ms for its audit record.
        wait_until(lambda: any('"account kill"' in line and '"applied"' in line
                               for path in cluster.directory.glob("data/admin-1/*.jsonl")
                               for line in path.read_text().splitlines()), "the kill's record")
        cluster.find_leader("sequencer").kill()
        cluster.nodes["admin-0"].kill()
    day.enter_buy("ACME", 1, Rejected, reason=RejectReason.ACCOUNT_KILLED)
    desk.apply_action("account reinstate", BUYER_ID)
    order_id = day.enter_buy("ACME", 60)

    # Withdraw.
    desk.expect_refusal("insufficient_balance", "account withdraw", BUYER_ID, "4000.0001")
    for _ in range(2):
        desk.apply_action("account withdraw --request-id wire-17", BUYER_ID, 3_000)
    day.expect_buyer_view("gateway-0", balance=7_000, reserved=3_000, filled=3_000)

    # Lose the buyer's gateway while its resting order trades.
    cluster.gateways[0].kill()
    day.execute_sell("ACME", 20)
    day.expect_buyer_event(Executed, order_id=order_id, quantity=20, is_restated=True)
    day.buyer.wait_until_ready(TIMEOUT_SECONDS)
    day.enter_buy("GLOBEX", 51, Rejected, reason=RejectReason.INSUFFICIENT_BALANCE)
    day.execute_trade("GLOBEX", 50)
    day.expect_buyer_view("gateway-1", balance=7_000, reserved=2_000, filled=5_000)

    # End the day and reconcile.
    desk.end_day()
    day.expect_buyer_event(Canceled, order_id=order_id, quantity=40, reason="T")
    day.enter_buy("ACME", 1, Rejected, reason=RejectReason.MARKET_CLOSED)
    close = desk.fetch_json("day show")
    assert (close["day_number"], close["phase"]) == (1, "closed")
    day.reconcile_export(0, close["sequence"], expected_filled=5_000)

    # The next day has the whole balance again, and the first still reconciles.
    desk.start_day()
    day.execute_trade("ACME", 100)
    day.execute_trade("GLOBEX", 100)
    day.expect_buyer_view("gateway-1", balance=7_000, reserved=0, filled=7_000)
    day.reconcile_export(close["sequence"], desk.fetch_last_sequence(), expected_filled=7_000)
    day.reconcile_export(0, close["sequence"], expected_filled=5_000)

    cluster.start_nodes()
    assert [(record["action"], record["outcome"])
            for record in desk.fetch_audit_records("--account-id", BUYER_ID)] == [
        ("account import", "applied"),
        ("login create", "applied"), ("account set-limits", "applied"), ("account kill", "applied"),
        ("account reinstate", "applied"), ("account withdraw", "refused"),
        ("account withdraw", "applied"), ("account withdraw", "duplicate")]


def test_refused_day_change_names_its_one_cause(start_exchange):
    desk = RiskDesk(start_exchange())

    def expect_cause(command, cause):
        assert desk.expect_refusal("wrong_market_phase", command) == cause

    expect_cause("day start --day-number 1", "day 1 has already started")
    expect_cause("day start --day-number 2", "day 1 has not ended")
    expect_cause("day end --day-number 2", "the open day is 1, not day 2")
    desk.end_day()
    expect_cause("day end --current", "no day is open; the last was day 1")
    expect_cause("day start --day-number 3", "the next day is 2, not day 3")
