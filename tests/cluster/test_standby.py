"""Tests a distant standby: its copy, the actions that wait for it, and its promotion."""

import collections
import concurrent.futures
import contextlib
import json
import os
import re
import shutil
import signal
import threading
import uuid

import pytest

from kestrel_client import RejectReason, Side, parse_price
from support.cluster import Cluster, kill_nodes, run_kestrel
from support.hosts import draw_loopback_network
from support.recovery import (SMALL_JOURNALS, corrupt_file, expect_failure, resume_market,
                              start_new_generation, trade_and_wait)
from support.risk_desk import RiskDesk
from support.session import BALANCE, LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, open_session
from support.sites import SiteHosts
from support.standby import (FENCE_OPTION, LONG_TIMEOUT, LossStatement, Standby, roll_day,
                             wait_for_trimmed_logs)
from support.trader import BackgroundLoad, Trader
from support.waiting import wait_for_value, wait_until

UNCONFIRMED_EXIT_CODE = 2


def test_copy_survives_restarts_failovers_trimmed_logs_and_day_rolls(start_with_standby,
                                                                     promote_standby):
    cluster, standby = start_with_standby(*SMALL_JOURNALS, LONG_TIMEOUT)
    desk = RiskDesk(cluster)
    standby.start_process()
    with BackgroundLoad(cluster) as load:
        for node in cluster.get_nodes("sequencer"):
            load.wait_for_trades(20)
            node.kill()
            desk.run_command("account deposit 1 1")  # It waits for the standby.
            cluster.start_nodes()
            standby.kill_process()
            standby.start_process()
    roll_day(desk)
    standby.kill_process()
    wait_for_trimmed_logs(cluster, LARGE_ACCOUNT_IDS[0])
    standby.start_process()
    standby.wait_until_current()
    assert standby.fetch_metric("standby_received_checkpoints_total") > 0
    trade_and_wait(cluster, 8000, account_id=2)
    roll_day(desk)
    deposit = desk.fetch_json("account deposit 1 1 --request-id last")
    assert "following" in run_kestrel("standby", "status", cluster.directory).stdout
    for pattern in "log-*", "*.checkpoint":
        assert 1 <= len(list(standby.directory.glob(f"sequencer/{pattern}"))) <= 3
    # Without it, the promoted cluster finds an earlier day only after its scrub.
    day_starts = (standby.directory / "sequencer/trades.days").read_bytes()
    wait_for_value((cluster.nodes["sequencer-0"].data_directory / "trades.days").read_bytes,
                   day_starts)
    trades, first_day_trades = desk.export_trades(), desk.export_trades("--day-number", 1)
    records = desk.fetch_audit_records()

    promoted_cluster, statement = promote_standby(cluster, standby)
    desk = RiskDesk(promoted_cluster)
    assert statement.last_sequence >= deposit["sequence"]
    assert desk.export_trades() == trades
    assert desk.export_trades("--day-number", 1) == first_day_trades
    assert desk.fetch_audit_records() == records
    assert desk.fetch_json("account deposit 1 1 --request-id last") == deposit | {"duplicate": True}
    resume_market(promoted_cluster)
    assert open_session(promoted_cluster).query_balance().balance == BALANCE + parse_price("4")


def test_copy_has_earlier_generations_and_follows_the_retention_limit(start_with_standby,
                                                                      promote_standby, tmp_path):
    cluster, old_standby = start_with_standby(*SMALL_JOURNALS, LONG_TIMEOUT,
                                              "stream.ledger_checkpoint_event_count=1000")
    desk = RiskDesk(cluster)
    trade_and_wait(cluster, 9000)
    old_standby.start_process()
    old_standby.wait_until_current()
    cluster.run_command("down")
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config.replace("journal_retention_bytes = 0",
                                                  "journal_retention_bytes = 1"))
    start_new_generation(cluster)
    wait_until(lambda: old_standby.fetch_metric("standby_failures_total") > 0
               and "genesis id" in run_kestrel("standby", "status", cluster.directory,
                                               expected_exit_code=1).stderr, "a refusal")
    old_standby.kill_process()

    with Standby(cluster, tmp_path / "new-standby") as standby:
        standby.start_process()
        standby.wait_until_current()
        [first_file] = standby.directory.glob("sequencer/trades.*-00000000000000000001.segment")
        roll_day(desk)
        session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
        wait_until(lambda: session.fill_sequencer_log(1400) or not first_file.exists(), "a trim")
        desk.run_command("account kill 1")
        trades = desk.export_trades("--day-number", 2)
        promoted_cluster, _ = promote_standby(cluster, standby)
    assert RiskDesk(promoted_cluster).export_trades("--day-number", 2) == trades
    assert RiskDesk(promoted_cluster).fetch_last_sequence() >> 48 == 2


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_actions_without_the_standby(start_with_standby, fault):
    cluster, standby = start_with_standby("standby.timeout=1s")
    desk = RiskDesk(cluster)
    standby.start_process()
    standby.wait_until_current()
    standby.kill_process() if fault == signal.SIGKILL else standby.send_signal(fault)

    commands = ["account kill 1 --request-id kill",
                "account set-limits 2 --max-order-quantity 5 --request-id limit"]
    for command in commands:
        result = desk.run_command(command, "--json", expected_exit_code=UNCONFIRMED_EXIT_CODE)
        assert json.loads(result.stdout)["code"] == "not_copied"
        assert "is in effect, but is not copied" in result.stderr
    assert desk.fetch_json("account show 1")["killed"]
    open_session(cluster, 2).expect_order_reject(RejectReason.ORDER_QUANTITY_LIMIT, 6)
    result = desk.run_command("login create NEW 3", expected_exit_code=UNCONFIRMED_EXIT_CODE)
    assert "password" in result.stdout
    withdrawal = {"account_id": 3, "amount": "1", "request_id": "withdrawal"}
    status, text = cluster.nodes["admin-0"].send_request("POST", "/api/v1/account/withdraw",
                                                         json.dumps(withdrawal))
    assert status == 503 and "refused without a current standby" in text
    assert open_session(cluster, 3).query_balance().balance == BALANCE
    cluster.nodes["admin-0"].wait_for_metric("admin_standby_failing")

    standby.start_process() if fault == signal.SIGKILL else standby.send_signal(signal.SIGCONT)
    assert not desk.fetch_json("account withdraw 3 1 --request-id withdrawal")["duplicate"]
    for command in commands:
        def repeat_command():
            process = desk.start_command(command, "--json")
            output = process.communicate()[0]
            return process.returncode == 0 and json.loads(output)

        assert wait_until(repeat_command, "a confirmation")["duplicate"]


def test_promotion_needs_a_fenced_site_which_then_cannot_start(start_with_standby,
                                                               promote_standby, tmp_path):
    cluster, standby = start_with_standby(LONG_TIMEOUT)
    directory, hosts = tmp_path / "refused", [f"{draw_loopback_network()}.1"]

    def expect_refusal(*options):
        error = standby.run_promotion(directory, hosts, *options, expected_exit_code=1).stderr
        assert not directory.exists() and not (standby.directory / "promoted").exists()
        return error

    assert "is running at" in expect_refusal(FENCE_OPTION)
    cluster.run_command("down")
    assert "no copy of the sequencer's log" in expect_refusal(FENCE_OPTION)
    cluster.start_nodes()
    standby.start_process()
    RiskDesk(cluster).run_command("account kill 1")
    cluster.run_command("down")
    assert FENCE_OPTION in expect_refusal()
    assert "standby promote" in expect_failure("restore", directory, standby.directory)

    promoted_cluster, _ = promote_standby(cluster, standby)
    standby.wait_for_state("promoted")
    assert "already promoted" in standby.run_promotion(directory, hosts, FENCE_OPTION,
                                                       expected_exit_code=1).stderr
    for name in "gateway-0", "sequencer-0":
        (cluster.directory / "genesis.bin.superseded").unlink(missing_ok=True)
        result = run_kestrel(name.rpartition("-")[0], "--config", cluster.config_path,
                             "--node", name, expected_exit_code=1)
        assert "was promoted to generation 1" in result.stderr
    standby.kill_process()
    assert "was promoted to generation 1" in expect_failure("up", cluster.directory)
    kill_nodes([promoted_cluster.gateways[0]])
    promoted_cluster.start_nodes()
    assert RiskDesk(promoted_cluster).fetch_json("account show 1")["killed"]


def run_local_promotion(standby: Standby, *options: str, expected_exit_code: int = 0) -> str:
    """Return the output of a promotion into a sibling directory, whose nodes are not started."""
    result = standby.run_promotion(standby.directory.with_name("promoted"),
                                   [f"{draw_loopback_network()}.1"], FENCE_OPTION, *options,
                                   expected_exit_code=expected_exit_code)
    return result.stdout + result.stderr


def expect_incomplete_copy(standby: Standby, expected_cause: str) -> LossStatement:
    """Check that the promotion needs --accept-data-loss, and that its statement has the cause."""
    assert expected_cause in run_local_promotion(standby, expected_exit_code=1)
    assert not (standby.directory / "promoted").exists()
    output = run_local_promotion(standby, "--accept-data-loss")
    assert f"Confirmed actions may be void too, because {expected_cause}" in output
    return LossStatement.parse(output)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_promotion_refuses_a_log_that_has_lost_confirmed_actions(start_with_standby, is_restarted):
    cluster, standby = start_with_standby(LONG_TIMEOUT)
    desk = RiskDesk(cluster)
    standby.start_process()
    desk.run_command("account kill 1")
    [log_path] = standby.directory.glob("sequencer/log-*")
    offset = log_path.stat().st_size
    withdrawal = desk.fetch_json("account withdraw 2 1")
    cluster.run_command("down", "--force")
    standby.kill_process()
    corrupt_file(log_path, offset)
    if is_restarted:
        standby.start_process()
        standby.wait_for_state("failing")
    statement = expect_incomplete_copy(standby, "the copied log is corrupt")
    assert statement.last_sequence < withdrawal["sequence"]


def test_promotion_refuses_a_standby_that_has_never_been_current(start_with_standby):
    cluster, standby = start_with_standby(LONG_TIMEOUT)
    trade_and_wait(cluster, 100)
    survivor, *other_replicas = cluster.get_nodes("sequencer")
    wait_until(lambda: run_kestrel("journal", "log", survivor.data_directory, "--json",
                                   "--account-id=1").stdout, "the login in the survivor's log")
    kill_nodes(other_replicas)
    wait_until(lambda: survivor.send_request("GET", "/health")[0] != 200, "an unhealthy replica")
    standby.start_process()
    wait_until(lambda: standby.fetch_metric("standby_synced_sequence"), "a part of the log")
    cluster.run_command("down", "--force")
    expect_incomplete_copy(standby, "the standby has not finished its first copy")


def test_promotion_refuses_the_copy_of_an_earlier_generation(start_with_standby):
    cluster, standby = start_with_standby(LONG_TIMEOUT)
    standby.start_process()
    RiskDesk(cluster).run_command("account kill 1")
    cluster.run_command("down")
    start_new_generation(cluster)
    cluster.run_command("down", "--force")
    expect_incomplete_copy(standby, "the copy is of generation 0, but generation 1 has followed it")


def test_promotion_refuses_the_files_of_another_cluster(start_with_standby, init_exchange):
    cluster, standby = start_with_standby(LONG_TIMEOUT)
    standby.start_process()
    standby.wait_until_current()
    RiskDesk(cluster).run_command("account kill 1")
    cluster.run_command("down", "--force")
    other_cluster = init_exchange()
    for name, expected_error in [("genesis.bin", "belongs to another cluster"),
                                 ("secrets.toml", "is not the key of the stored passwords")]:
        shutil.copy(other_cluster.directory / name, standby.directory)
        assert expected_error in run_local_promotion(standby, expected_exit_code=1)
        assert not (standby.directory / "promoted").exists()
        standby.copy_cluster_files()
    run_local_promotion(standby)


@pytest.mark.parametrize("damage_file", [lambda path: corrupt_file(path, 5000), os.unlink],
                         ids=["corrupt", "removed"])
def test_statement_names_the_sequences_that_the_journal_has_lost(start_with_standby,
                                                                 promote_standby, damage_file):
    cluster, standby = start_with_standby(*SMALL_JOURNALS, LONG_TIMEOUT)
    standby.start_process()
    trade_and_wait(cluster, 20_000, LARGE_ACCOUNT_IDS[0])
    standby.wait_until_current()
    cluster.run_command("down", "--force")  # Otherwise the standby repairs the file.
    damage_file(min(standby.directory.glob("sequencer/trades.*.segment")))
    promoted_cluster, _ = promote_standby(cluster, standby)
    statement = (promoted_cluster.directory / "loss-statement.generation-0.txt").read_text()
    [lost_range] = re.findall(r"has lost the sequences \d+ to \d+", statement)
    error = RiskDesk(promoted_cluster).run_command("trades export", expected_exit_code=1).stderr
    assert lost_range in error


def test_import_without_a_change_waits_for_the_earlier_action(start_with_standby, tmp_path):
    cluster, standby = start_with_standby("standby.timeout=1s")
    config_path = standby.directory / "cluster.toml"
    config_text = config_path.read_text()
    for node in cluster.get_nodes("sequencer"):  # The standby answers, but reaches no replica.
        http_port = node.http_address.rpartition(":")[2]
        config_text = config_text.replace(f"http_port = {http_port}\n",
                                          f"http_port = {int(http_port) + 20_000}\n")
    config_path.write_text(config_text)
    standby.start_process()
    accounts_path = tmp_path / "update.csv"
    accounts_path.write_text("account_id,balance\n1,7\n")
    for expected_row_count in 1, 0:
        result = RiskDesk(cluster).run_command("account import --update --json", accounts_path,
                                               expected_exit_code=UNCONFIRMED_EXIT_CODE)
        body = json.loads(result.stdout)
        assert (body["code"], body["changed_row_count"]) == ("not_copied", expected_row_count)
        assert "the standby has synced sequence 0" in body["error"]


def test_confirmed_action_has_its_audit_record_at_the_standby(start_with_standby):
    cluster, standby = start_with_standby(LONG_TIMEOUT)
    standby.start_process()
    for command in 5 * ["account withdraw 1 1", "account kill 2"]:
        sequence = RiskDesk(cluster).fetch_json(command)["sequence"]
        assert any(f'"outcome":"applied","sequence":{sequence},' in path.read_text()
                   for path in standby.directory.glob("audit/*.jsonl"))


def restart_cluster(cluster: Cluster) -> None:
    cluster.run_command("down")
    cluster.start_nodes()


def test_outdated_secrets_at_the_standby_are_reported(start_with_standby, promote_standby):
    cluster, standby = start_with_standby("standby.timeout=5s")
    desk = RiskDesk(cluster)
    standby.start_process()
    cluster.run_command("rotate-secret", "password_key", "add")
    restart_cluster(cluster)
    wait_until(lambda: desk.start_command("account kill 2").wait() == 0, "a confirmation")
    result = run_kestrel("standby", "status", cluster.directory, expected_exit_code=1)
    assert "secrets.toml has other secrets" in result.stderr
    cluster.nodes["admin-0"].wait_for_metric("admin_standby_failing")

    cluster.run_command("rotate-secret", "password_key", "activate")
    restart_cluster(cluster)
    command = f"login reset-password U00001 --request-id {uuid.uuid4()}"
    result = desk.run_command(command, expected_exit_code=UNCONFIRMED_EXIT_CODE)
    assert "lacks the password_key in use" in result.stderr
    standby.kill_process()
    standby.copy_cluster_files()
    standby.start_process()
    standby.wait_until_current()
    password = desk.fetch_json(command)["password"]
    promoted_cluster, _ = promote_standby(cluster, standby)
    promoted_cluster.passwords["U00001"] = password
    resume_market(promoted_cluster)
    assert open_session(promoted_cluster).query_balance().balance == BALANCE


def test_promotion_restores_no_retired_admin_token(start_with_standby, promote_standby):
    cluster, standby = start_with_standby(LONG_TIMEOUT)
    standby.start_process()
    retired_token = cluster.admin_token
    for step in "add", "activate", "retire":
        cluster.run_command("rotate-secret", "admin_token", step)
        restart_cluster(cluster)
    operator = RiskDesk(cluster).create_operator("auditor", "viewer")
    standby.wait_until_current()
    promoted_cluster, _ = promote_standby(cluster, standby)
    admin_node = promoted_cluster.nodes["admin-0"]
    assert admin_node.send_request("GET", "/api/v1/day/show", token=retired_token)[0] == 401
    resume_market(promoted_cluster)
    statuses = [admin_node.send_request("GET", "/api/v1/day/show", token=token)[0]
                for token in (retired_token, operator.token, promoted_cluster.admin_token)]
    assert statuses == [401, 200, 200]


def test_engine_that_the_standby_config_lacks_is_reported(start_with_standby, promote_standby):
    cluster, standby = start_with_standby("standby.timeout=1s")
    desk = RiskDesk(cluster)
    standby.start_process()
    add_engine_options = ["--on", *3 * [cluster.config["hosts"][0]["name"]]]
    cluster.run_command("add-engine", *add_engine_options)
    restart_cluster(cluster)
    standby.wait_until_current()
    for verb in "end", "start":
        result = desk.run_command(desk.format_day_command(verb),
                                  expected_exit_code=UNCONFIRMED_EXIT_CODE)
        assert "cluster.toml has 2 engines, not 3" in result.stderr
    standby.wait_until_current()
    cluster.run_command("down", "--force")
    assert "but the market has 3" in run_local_promotion(standby, expected_exit_code=1)
    run_kestrel("cluster", "add-engine", standby.directory, *add_engine_options)
    _, statement = promote_standby(cluster, standby)
    assert len(statement.void_match_ranges) == 3


class SiteLoad:
    """Clients that trade, and a desk that withdraws, until their site is lost."""

    ACCOUNT_IDS = [10, 11, 12, 13]
    WITHDRAWAL_ACCOUNT_ID = 20

    def __init__(self, cluster):
        self.traders = {account_id: Trader(cluster, account_id, account_id % 2)
                        for account_id in self.ACCOUNT_IDS}
        self.withdrawal_count = 0  # Of the confirmed ones. One more may be in progress.
        self._desk = RiskDesk(cluster)
        self._stop_event = threading.Event()
        executor = concurrent.futures.ThreadPoolExecutor(2)
        self._futures = list(map(executor.submit, [self._send_orders, self._withdraw_amounts]))

    def wait_for_executions(self, count):
        expected_count = self._count_executions() + count
        wait_until(lambda: self._count_executions() >= expected_count, f"{count} executions")

    def stop_threads(self):
        self._stop_event.set()
        for future in self._futures:
            future.result()

    def _count_executions(self):
        return sum(len(trader.executions) for trader in self.traders.values())

    def _send_orders(self):
        while not self._stop_event.wait(0.005):
            for account_id, trader in self.traders.items():
                if trader.client.is_account_ready() and len(trader.unanswered_ids) < 10:
                    for symbol in SYMBOLS:
                        trader.send_order(1, Side.BUY if account_id % 2 else Side.SELL, symbol)
                trader.process_events()

    def _withdraw_amounts(self):
        while not self._stop_event.is_set():
            process = self._desk.start_command(
                f"account withdraw {self.WITHDRAWAL_ACCOUNT_ID} 1 --timeout 600")
            wait_until(lambda: process.poll() is not None or self._stop_event.is_set())
            process.kill()
            process.communicate()
            self.withdrawal_count += process.returncode == 0


@pytest.mark.parametrize("is_link_lost_first", [False, True], ids=["at once", "link first"])
def test_site_is_lost_under_load(create_site_network, init_exchange, watch_directory, tmp_path,
                                 is_link_lost_first):
    network = create_site_network({"main": "abc", "far": "def"}, delay_ms={"far": 20})
    hosts = SiteHosts(network, "abc", init_exchange, watch_directory, LONG_TIMEOUT,
                      f"standby.address={network.get_address('d')}", has_sites=False)
    desk = RiskDesk(hosts.cluster)
    directory = tmp_path / "promoted"
    with Standby(hosts.cluster, tmp_path / "standby") as standby:
        with network.enter_site("far"):
            standby.start_process()
        with contextlib.ExitStack() as stack:
            load = SiteLoad(hosts.cluster)
            stack.callback(load.stop_threads)
            load.wait_for_executions(400)
            wait_until(lambda: load.withdrawal_count >= 2, "two withdrawals")
            desk.run_command("account set-limits 2 --max-order-quantity 5")
            kill = desk.fetch_json("account kill 1")
            if is_link_lost_first:
                network.disconnect_site("far")
                load.wait_for_executions(200)
            hosts.cut_power("main")
        network.connect_site("far")
        with network.enter_site("far"):
            output = standby.run_promotion(
                directory, [f"{name}={network.get_address(name)}" for name in "def"],
                FENCE_OPTION).stdout
            watch_directory(directory)
            cluster = Cluster(directory)
            cluster.start_nodes()

    statement = LossStatement.parse(output)
    assert (directory / "loss-statement.generation-0.txt").read_text() in output
    assert len(statement.void_match_ranges) == len(SYMBOLS)
    assert statement.last_sequence >= kill["sequence"]
    desk = RiskDesk(cluster)
    rows = desk.export_trades()
    side_counts = collections.Counter(int(row["match_number"]) for row in rows)
    assert set(side_counts.values()) == {2}
    assert not any(map(statement.is_void_match, side_counts))
    assert all(numbers.start - 1 in side_counts for numbers in statement.void_match_ranges)
    cluster.passwords["U00003"] = desk.apply_action("login reset-password U00003")["password"]
    open_session(cluster, 3).expect_order_reject(RejectReason.HALTED)
    resume_market(cluster)
    void_count = 0
    for account_id, trader in load.traders.items():
        exported = {int(row["match_number"]): (int(row["order_id"]), int(row["quantity"]),
                                               parse_price(row["price"]))
                    for row in rows if int(row["account_id"]) == account_id}
        for match_number, report in trader.executions.items():
            is_void = statement.is_void_match(match_number)
            void_count += is_void
            assert exported.get(match_number) == (
                None if is_void else (report.order_id, report.quantity, report.price))
        # A surviving execution that the client missed is that of an order that it had sent.
        assert ({order_id for order_id, _, _ in exported.values()}
                <= trader.accepted_ids | trader.unanswered_ids)
        session = open_session(cluster, account_id)
        assert session.restated_orders == {}
        session.wait_for_exposure(filled=len(exported) * PRICE)
    assert void_count > 0 or not is_link_lost_first
    balance = open_session(cluster, load.WITHDRAWAL_ACCOUNT_ID).query_balance().balance
    assert (BALANCE - balance) // parse_price("1") - load.withdrawal_count in (0, 1)

    assert desk.fetch_json("account show 1")["killed"]
    open_session(cluster, 2).expect_order_reject(RejectReason.ORDER_QUANTITY_LIMIT, 6)
    for symbol in SYMBOLS:
        open_session(cluster, 10).enter_order(1, side="S", symbol=symbol)
        match_number = open_session(cluster, 11).execute_order(1, symbol=symbol).match_number
        assert match_number not in side_counts and not statement.is_void_match(match_number)
    network.connect_site("main")  # Otherwise the cleanup waits for a timeout at each of its nodes.
