"""Fixtures for tests with real node processes. Each cluster has its own loopback address."""

import contextlib
import functools
import os
import shutil
import subprocess

import pytest

pytest.register_assert_rewrite("support")

from kestrel_client import format_price  # noqa: E402
from support.cluster import KESTREL, Cluster, run_kestrel  # noqa: E402
from support.fix import Adapter  # noqa: E402
from support.hosts import draw_loopback_network  # noqa: E402
from support.recovery import (  # noqa: E402
    remove_generation_markers, restore_backup, resume_market, start_new_generation)
from support.risk_desk import RiskDesk  # noqa: E402
from support.session import BALANCE, LARGE_ACCOUNT_IDS  # noqa: E402
from support.sites import SiteNetwork  # noqa: E402
from support.standby import FENCE_OPTION, LONG_TIMEOUT, LossStatement, Standby  # noqa: E402

# No result may depend on the host's speed, so a test of one of these timeouts sets it itself.
LONG_TIMEOUTS = [f"{name}=600s" for name in [
    "channel.timeout", "gateway.client_timeout", "gateway.gap_timeout", "gateway.hold_timeout",
    "gateway.login_timeout", "gateway.resume_timeout", "gateway.reconcile_interval"]]


def create_running_cluster(create_cluster, *settings, **keyword_arguments):
    cluster = create_cluster(*settings, **keyword_arguments)
    cluster.start_nodes()
    return cluster


@pytest.fixture(params=["udp", "shm"])
def transport(request):
    return request.param


@pytest.fixture
def create_site_network():
    """Return a function that opens a SiteNetwork until the test ends."""
    if os.geteuid() != 0:
        pytest.skip("entering a network namespace needs root")
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(SiteNetwork(*arguments, **options))


@pytest.fixture
def watch_directory(request):
    """Return a function that has a cluster directory's nodes killed after the test.

    Each watchdog kills its nodes when its input ends, so also if pytest is killed.
    """
    if "create_site_network" in request.fixturenames:
        request.getfixturevalue("create_site_network")  # So that the network outlives the nodes.
    watchdogs = []

    def start_watchdog(directory, *options):
        process = subprocess.Popen([KESTREL, "cluster", "watchdog", directory, *options],
                                   stdin=subprocess.PIPE, start_new_session=True)
        watchdogs.append((process, directory, options))

    yield start_watchdog
    for process, directory, options in reversed(watchdogs):
        process.communicate()
        run_kestrel("cluster", "down", directory, "--force", *options)
        shutil.rmtree(directory / "data", ignore_errors=True)  # The logs remain.
        remove_generation_markers(directory / "cluster.toml")


@pytest.fixture
def init_cluster(request, tmp_path, watch_directory):
    """Return a function that initializes a cluster, whose nodes are killed after the test.

    `settings` are "section.key=value" strings, and `options` are further arguments of
    `cluster init`. A test that uses the `transport` fixture runs once on each transport.
    Commits do not wait for the disk, unless `settings` say so.
    """
    clusters = []

    def create_cluster(*settings, options=()):
        directory = tmp_path / f"cluster-{len(clusters)}"
        if "transport" in request.fixturenames:
            settings += (f"transport={request.getfixturevalue('transport')}",)
        if "--hosts" not in options:
            options = ["--random-loopback", *options]
        run_kestrel("cluster", "init", directory, "--durability=replicated", *options,
                    *(f"--set={setting}" for setting in settings))
        clusters.append(Cluster(directory))
        watch_directory(directory)
        return clusters[-1]

    return create_cluster


@pytest.fixture
def start_cluster(init_cluster):
    """Like `init_cluster`, but the returned cluster is running and healthy."""
    return functools.partial(create_running_cluster, init_cluster)


@pytest.fixture
def init_exchange(init_cluster, tmp_path):
    """Like `init_cluster`, with fault injection, LONG_TIMEOUTS and accounts 1 to 100."""
    def create_exchange(*settings, options=(), balance=BALANCE, account_ids=None):
        balances = dict.fromkeys(range(1, 101), balance) | dict.fromkeys(LARGE_ACCOUNT_IDS, 10**16)
        rows = [f"{account_id},{format_price(balances.get(account_id, balance))}"
                for account_id in account_ids or balances]
        accounts_path = tmp_path / "accounts.csv"
        accounts_path.write_text("\n".join(["account_id,balance", *rows]))
        return init_cluster("fault_injection=true", f"replication.segment_bytes={4 << 20}",
                            *LONG_TIMEOUTS, *settings,
                            options=["--accounts", accounts_path, *options])

    return create_exchange


@pytest.fixture
def start_exchange(init_exchange):
    return functools.partial(create_running_cluster, init_exchange)


@pytest.fixture
def desk(cluster):
    """The test's module defines the fixture `cluster`."""
    return RiskDesk(cluster)


@pytest.fixture
def exchange_settings():
    """A test can parametrize it, for the fixtures that start its cluster."""
    return []


@pytest.fixture
def fix_adapter(start_exchange, exchange_settings, request):
    """An indirect parameter selects the adapter's --client-transport."""
    adapter = Adapter(start_exchange(*exchange_settings),
                      ["--client-transport", getattr(request, "param", "tcp")])
    yield adapter
    adapter.close()


@pytest.fixture
def start_with_standby(start_exchange, tmp_path):
    """Return a function that returns a running cluster, and its standby without a process."""
    with contextlib.ExitStack() as stack:
        def start_cluster(*settings):
            cluster = start_exchange(f"standby.address={draw_loopback_network()}.1", *settings)
            return cluster, stack.enter_context(Standby(cluster, tmp_path / "standby"))

        yield start_cluster


@pytest.fixture
def promote_standby(watch_directory, tmp_path):
    """Return a function that ends the old cluster, and returns the new one and the statement."""
    def replace_cluster(cluster, standby):
        cluster.run_command("down", "--force")
        directory = tmp_path / "promoted"
        output = standby.run_promotion(directory, [f"{draw_loopback_network()}.1"],
                                       FENCE_OPTION).stdout
        watch_directory(directory)
        promoted_cluster = Cluster(directory)
        promoted_cluster.start_nodes()
        return promoted_cluster, LossStatement.parse(output)

    return replace_cluster


@pytest.fixture
def recoverable_cluster(recovery, start_exchange, start_with_standby):
    """Return a cluster, and its running standby if the parameter `recovery` is "promotion"."""
    if recovery != "promotion":
        return start_exchange(), None
    cluster, standby = start_with_standby(LONG_TIMEOUT)
    standby.start_process()
    return cluster, standby


@pytest.fixture
def recover_cluster(recovery, recoverable_cluster, promote_standby, tmp_path):
    """Return a function that runs the procedure `recovery`, and returns the resulting cluster."""
    def run_recovery():
        cluster, standby = recoverable_cluster
        if recovery == "promotion":
            passwords = cluster.passwords
            cluster, _ = promote_standby(cluster, standby)
            cluster.passwords = passwords
            resume_market(cluster)
        elif recovery == "restore":
            cluster.run_command("backup", tmp_path / "backup")
            restore_backup(cluster, tmp_path / "backup")
        else:
            for _ in range(2):  # The second one starts from what the first has carried.
                cluster.run_command("down")
                cluster.start_nodes() if recovery == "restart" else start_new_generation(cluster)
        return cluster

    return run_recovery
