"""Reads what a cluster has stored, in a form that every release must reproduce."""

import json
import lzma
import random
import re
import secrets
import tarfile

from kestrel_client import parse_price

from .cluster import REPOSITORY_DIRECTORY, Cluster
from .risk_desk import RiskDesk
from .session import open_session
from .waiting import wait_until

FIXTURE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/fixtures"
ACCOUNT_IDS = [1, 2, 3, 4, 5, 1001]
KILLED_ACCOUNT_ID = 4
TRADE_COLUMNS = ["time", "account_id", "order_id", "symbol", "side", "quantity", "price",
                 "liquidity", "match_number"]
# The last actions of site.tar.xz, each with its operator. None is the holder of admin_token.
SITE_ACTIONS = [
    ("north-risk", "account deposit 1 700 --request-id firm-deposit"),
    ("north-risk", "firm move-credit 1 5 25 --request-id firm-move"),
    ("north-risk", "account restrict 1 SYM002 --request-id firm-restrict"),
    (None, "firm set-limit north 3000000 --request-id firm-limit"),
    (None, "account withdraw 3 250 --request-id withdrawal"),
    (None, "account set-balance 2 900000 --request-id balance"),
    (None, "account set-position-limit 2 --symbol SYM003 --max-long 40 --request-id position"),
    (None, "account set-engines 9 0 --request-id engines"),
    (None, "account cancel-orders 3 --symbol SYM001 --request-id cancel"),
    (None, "account kill 4 --request-id kill"),
    (None, "instrument halt SYM003 --request-id halt"),
    (None, "market set-rules --market-collar-bps 300 --request-id rules"),
]
# The actions of secret_actions.tar.xz, each with the key of the secret in its result.
SECRET_ACTIONS = [
    (f"login create PAIR 3 --request-id {32 * 'a'}", "password"),
    (f"login reset-password U00001 --request-id {32 * 'b'}", "password"),
    (f"operator create carol --role admin --request-id {32 * 'c'}", "token"),
]


def assign_unique_addresses(*config_paths):
    """Keep concurrent copies of the fixture apart. All `config_paths` are of one cluster."""
    suffix = ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(2))
    new_prefix = f"kestrel_{secrets.token_hex(8)}"
    for config_path in config_paths:
        text = config_path.read_text()
        for name, network in [("address", "127.42"), ("multicast_group", "239.192")]:
            text = re.sub(f'(?m)^{name} = ".+"', f'{name} = "{network}.{suffix}"', text)
        # The prefix is also part of each marker_path.
        prefix = re.search('(?m)^shared_memory_prefix = "(.*)"', text)[1]
        config_path.write_text(text.replace(prefix, new_prefix))


def extract_cluster(release, archive_name, directory):
    with tarfile.open(FIXTURE_DIRECTORY / release / archive_name) as archive:
        archive.extractall(directory)
    assign_unique_addresses(directory / "cluster.toml")
    return Cluster(directory)


def load_expected_state(release, name="expected.json.xz"):
    state = json.loads(lzma.decompress((FIXTURE_DIRECTORY / release / name).read_bytes()))
    if release == "cb9feb4":
        # The upgrade cancels account 1's only order, a buy at 108 above the band of SYM000.
        assert state["sessions"][0]["reserved"] == 6 * parse_price("108")
        state["sessions"][0] |= dict(open_orders=[], reserved=0)
    return state


def select_fields(record, *names):
    return {name: record[name] for name in names}


def read_session_state(cluster, account_id):
    session = open_session(cluster, account_id)
    balance = session.query_balance()
    session.socket.close()
    return dict(open_orders=sorted(map(list, session.restated_orders.items())),
                next_order_id=session.next_order_id, balance=balance.balance,
                reserved=balance.reserved, filled=balance.filled)


def read_stored_state(cluster, trade_count):
    """Wait until the stream has `trade_count` reports: some were queued at an engine."""
    desk = RiskDesk(cluster)
    wait_until(lambda: len(desk.export_trades()) >= trade_count, f"{trade_count} trade reports")
    return dict(
        trades=[select_fields(row, *TRADE_COLUMNS) for row in desk.export_trades()],
        day=select_fields(desk.fetch_json("day show"), "day_number", "phase"),
        accounts=[select_fields(desk.fetch_json("account show", account_id), "account_id",
                                "balance", "filled", "killed", "limits", "restricted_symbols")
                  for account_id in ACCOUNT_IDS],
        instruments=[select_fields(instrument, "symbol", "lower_band", "upper_band", "halted")
                     for instrument in desk.fetch_json("instrument list")["instruments"]],
        login_accounts=desk.fetch_json("login show north")["account_ids"],
        audit=[select_fields(record, "time", "action", "request_id", "outcome")
               for record in desk.fetch_audit_records()],
        sessions=[read_session_state(cluster, account_id) for account_id in [1, 2, 3]])


def read_site_state(desk):
    """Return what a restore and a promotion keep too."""
    return dict(
        trades=[desk.export_trades("--day-number", day_number) for day_number in [1, 2]],
        accounts=[select_fields(desk.fetch_json("account show", account_id), "account_id", "firm",
                                "mode", "balance", "filled", "killed", "restricted_symbols",
                                "position_limits", "engines") for account_id in range(1, 11)],
        firm=select_fields(desk.fetch_json("firm show north"), "limit", "credit"),
        operators=[select_fields(operator, "name", "role", "firm")
                   for operator in desk.fetch_json("operator list")["operators"]],
        symbols=[row["symbol"] for row in desk.fetch_json("instrument list")["instruments"]],
        audit=[select_fields(record, "time", "action", "request_id", "outcome")
               for record in desk.fetch_audit_records("--limit", 1000)])


def check_trades(rows, stored_state):
    """Compare row by row: pytest needs minutes to explain a difference between long lists."""
    for row, expected_row in zip(rows, stored_state["trades"], strict=True):
        assert row == expected_row


def check_stored_state(cluster, stored_state):
    state = read_stored_state(cluster, len(stored_state["trades"]))
    check_trades(state.pop("trades"), stored_state)
    assert state == {key: value for key, value in stored_state.items() if key != "trades"}
