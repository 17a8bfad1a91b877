"""Tests `kestrel cluster` with real nodes."""

import json
import re
import resource
import secrets
import signal

import pytest

from support.cluster import KESTREL, kill_nodes, run_kestrel, run_program
from support.risk_desk import RiskDesk
from support.session import open_session
from support.waiting import wait_for_value, wait_until


@pytest.mark.parametrize("is_killed", [False, True])
def test_down_leaves_nothing_and_the_cluster_restarts(start_cluster, transport, is_killed):
    cluster = start_cluster()
    assert cluster.list_shared_memory_files()
    if is_killed:
        kill_nodes(cluster.nodes.values())

    cluster.run_command("down")
    assert not cluster.fetch_running_nodes()
    assert not cluster.list_shared_memory_files()

    cluster.start_nodes()
    wait_until(lambda: sum(node["state"] == "leader"
                           for node in cluster.fetch_running_nodes()) == 3, "three leaders")


def test_down_does_not_start_a_replica_that_has_stopped_cleanly(start_cluster):
    cluster = start_cluster()
    replica = cluster.nodes["engine-0-1"]
    kill_nodes([replica], signal.SIGTERM)
    messages = replica.read_log_messages()
    cluster.run_command("down")
    assert replica.read_log_messages() == messages
    assert not cluster.list_shared_memory_files()
    cluster.start_nodes()


def test_host_option_selects_the_nodes_of_one_host(init_cluster):
    def fetch_running_hosts():
        return {node["host"] for node in cluster.fetch_running_nodes()}

    subnet = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
    cluster = init_cluster(options=["--hosts", f"a={subnet}.1,b={subnet}.2,c={subnet}.3"])
    cluster.run_command("up", "--host", "a", "--timeout", "0")
    assert fetch_running_hosts() == {"a"}
    cluster.run_command("up")
    cluster.run_command("down", "--host", "b")
    assert fetch_running_hosts() == {"a", "c"}
    cluster.run_command("up", "--host", "b")
    assert fetch_running_hosts() == {"a", "b", "c"}


def test_file_size_limit_is_an_error_and_not_a_signal(tmp_path):
    result = run_kestrel("cluster", "init", tmp_path, expected_exit_code=1,
                         preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (16, 16)))
    assert "File too large" in result.stderr
    assert not list(tmp_path.iterdir())


def test_init_syncs_every_directory_that_gains_an_entry(tmp_path):
    directory = tmp_path / "parent" / "cluster"
    trace = run_program("strace", "--decode-fds", "--trace=fsync",
                        KESTREL, "cluster", "init", directory).stderr
    for path in [tmp_path, directory.parent, directory]:
        assert f"<{path}>)" in trace


def test_empty_exchange_trades_once_the_risk_desk_has_filled_it(start_cluster):
    cluster = start_cluster(options=["--account-count=0", "--instrument-count=0"])
    desk = RiskDesk(cluster)
    assert desk.fetch_json("account top")["accounts"] == []
    cluster.run_command("down")
    cluster.start_nodes()
    desk.apply_action("instrument add SYM000 0.01 100")
    desk.apply_action("account create 1 --balance 1000")
    cluster.passwords["FIRM"] = desk.apply_action("login create FIRM 1")["password"]
    open_session(cluster, "FIRM").spend_remaining_balance(10)


def test_named_nodes_stop_and_start_alone(start_cluster):
    cluster = start_cluster()
    cluster.run_command("down", "gateway-1", "engine-0-0")
    cluster.run_command("down", "admin-0", "--force")
    cluster.run_command("up", "engine-0-0")
    running_names = {node["name"] for node in cluster.fetch_running_nodes()}
    assert cluster.nodes.keys() - running_names == {"gateway-1", "admin-0"}


@pytest.mark.parametrize("edit", ["syntax error", "missing secrets", "removed node"])
def test_edited_config_blocks_neither_status_nor_down(start_cluster, edit):
    cluster = start_cluster()
    text = cluster.config_path.read_text()
    if edit == "missing secrets":
        (cluster.directory / "secrets.toml").rename(cluster.directory / "moved")
    else:
        cluster.nodes["engine-0-1"].kill()
        cluster.config_path.write_text(
            "[" + text if edit == "syntax error" else text[:text.rindex("[[nodes]]")])
    report = json.loads(cluster.run_command("status", "--json"))
    assert bool(report["config_error"]) == (edit == "syntax error")
    assert report["nodes"][0]["pid"] == cluster.gateways[0].read_pid()
    cluster.run_command("down")
    cluster.config_path.write_text(text)
    assert not cluster.fetch_running_nodes()
    assert not cluster.list_shared_memory_files()


@pytest.mark.parametrize("bound_index", [0, 1], ids=["minimum", "maximum"])
def test_cluster_trades_with_every_size_at_its_bound(init_cluster, start_exchange, tmp_path,
                                                     bound_index):
    def find_bound(key):
        error = run_kestrel("cluster", "init", tmp_path / "invalid", f"--set={key}=-1",
                            expected_exit_code=1).stderr
        return re.search(r"from (\d+) to (\d+)", error).groups()[bound_index]

    config = init_cluster().config
    keys = ["mtu"] + [f"{section}.{name}" for section, table in config.items()
                      if isinstance(table, dict)
                      for name, value in table.items() if type(value) is int]
    if bound_index == 1:
        keys.remove("stream.retention_event_count")  # It would take 100 GB of memory.
    cluster = start_exchange(*(f"{key}={find_bound(key)}" for key in keys), options=["--engines=1"])
    open_session(cluster).generate_trade_reports(20)
    wait_for_value(lambda: len(RiskDesk(cluster).export_trades()), 20)
    cluster.run_command("down")


@pytest.mark.parametrize("symbol", ["#OLD", "#N/A"])
def test_instrument_row_that_could_be_a_comment_is_refused(tmp_path, symbol):
    path = tmp_path / "instruments.csv"
    path.write_text(f"symbol,tick_size,reference_price\nAAA,0.01,5\n{symbol},0.01,5\n")
    error = run_kestrel("cluster", "init", tmp_path / "cluster", "--instruments", path,
                        expected_exit_code=1).stderr
    assert "row 3" in error and "starts with #" in error
