"""Tests what both client libraries do when another client has had their account."""

import contextlib
import signal

import pytest

from kestrel_client import Executed, Modified, StopReason
from kestrel_client.messages import ModifyOrder
from support.fix import log_on, make_cancel, make_order
from support.recovery import restore_backup, start_new_generation
from support.risk_desk import RiskDesk
from support.scripted_client import CppClient, PythonClient
from support.session import get_credentials, open_session, send_login
from support.waiting import wait_until

READY = "ready 0 complete"
SESSION_ENDED = f"stopped {StopReason.SESSION_ENDED.value}"
FOREIGN_ORDER_ID = 50


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


@pytest.fixture(params=[CppClient, PythonClient], ids=["cpp", "python"])
def create_client(request, cluster):
    clients = []

    def create(credentials=get_credentials(cluster, 1), account_count=1):
        clients.append(request.param(cluster.gateway_addresses, *credentials, account_count))
        return clients[-1]

    yield create
    for client in clients:
        client.close()


@pytest.fixture
def client(create_client):
    """A client of account 1 at gateway 0, whose order 1 is open."""
    client = create_client()
    client.expect_events("system_event", READY)
    client.run_command("enter_order")
    client.expect_events("accepted 1")
    return client


def enter_foreign_order(cluster):
    session = open_session(cluster, 1, 1)
    session.next_order_id = FOREIGN_ORDER_ID
    session.enter_order(10, side="S")


def cancel_orders_in_an_interrupted_recovery(cluster, client):
    """Call `cancel_orders` after the client's next Login Accepted, before any restated order.

    Another login then takes the account and enters an order.
    """
    engines = cluster.get_nodes("engine")
    for engine in engines:
        engine.pause()
    client.expect_events("system_event")
    client.run_command("cancel_orders")
    send_login(cluster, 1, 1).expect_login()
    client.expect_events("ready 0 not_fenced", SESSION_ENDED)
    for engine in engines:
        engine.resume()
    enter_foreign_order(cluster)


def fetch_open_order_ids(cluster):
    return sorted(open_session(cluster, 1, 1).restated_orders)


def test_failover_before_the_report_leaves_a_moved_account_with_its_new_login(cluster,
                                                                              create_client):
    password = RiskDesk(cluster).apply_action("login create firm 1 2")["password"]
    client = create_client(("firm", password), account_count=2)
    client.expect_events("system_event")
    assert {client.run_command("next_event") for _ in range(2)} == {READY, "ready 1 complete"}
    other_session = open_session(cluster, 2, 1)
    cluster.gateways[0].kill()  # It reports a move only after a heartbeat or a cancel.
    client.expect_events("system_event")
    assert {client.run_command("next_event") for _ in range(2)} == {READY, "ready 1 not_fenced"}
    other_session.enter_order(1)


def test_reconnect_in_a_new_generation_leaves_a_moved_account_with_its_client(cluster,
                                                                              create_client):
    def expect_recovery_without_account_2():
        client.expect_events("system_event")
        assert {client.run_command("next_event") for _ in "12"} == {READY, "ready 1 not_fenced"}

    password = RiskDesk(cluster).apply_action("login create firm 1 2")["password"]
    client = create_client(("firm", password), account_count=2)
    client.expect_events("system_event")
    assert {client.run_command("next_event") for _ in "12"} == {READY, "ready 1 complete"}
    other_client = create_client(get_credentials(cluster, 2))
    other_client.expect_events("system_event", READY)
    cluster.gateways[0].kill()
    expect_recovery_without_account_2()

    cluster.run_command("down")
    start_new_generation(cluster)  # Its sequencer has no record of any login.
    expect_recovery_without_account_2()
    other_client.expect_events("system_event", READY)

    client.run_command("move_to_gateway", 0)
    client.expect_events("system_event")
    assert {client.run_command("next_event") for _ in "12"} == {READY, "ready 1 complete"}
    other_client.expect_events(SESSION_ENDED)


@pytest.mark.parametrize("gateway_index", [0, 1], ids=["other-gateway", "same-gateway"])
def test_disconnected_client_stops_after_another_login(cluster, client, gateway_index):
    cluster.gateways[0].kill()
    if gateway_index == 0:
        cluster.start_nodes()
    other_session = open_session(cluster, 1, gateway_index)
    client.expect_events(SESSION_ENDED)
    other_session.enter_order(1, side="S")


def test_mass_cancel_of_a_failover_spares_a_later_login(cluster, client):
    cluster.gateways[0].kill()
    cancel_orders_in_an_interrupted_recovery(cluster, client)
    client.run_command("move_to_gateway", 1)
    assert client.run_command("log_out") == "true"
    assert fetch_open_order_ids(cluster) == [FOREIGN_ORDER_ID]


def test_mass_cancel_of_a_first_login_spares_a_later_login(cluster, create_client):
    client = create_client()
    cancel_orders_in_an_interrupted_recovery(cluster, client)
    client.run_command("move_to_gateway", 0)
    assert client.run_command("log_out") == "false"
    assert fetch_open_order_ids(cluster) == [FOREIGN_ORDER_ID]


def test_mass_cancel_directly_after_the_move_of_a_stopped_client_cancels_every_order(cluster,
                                                                                     client):
    enter_foreign_order(cluster)
    client.expect_events(SESSION_ENDED)
    client.run_command("move_to_gateway", 0)
    client.run_command("cancel_orders")
    assert client.run_command("log_out") == "true"
    assert fetch_open_order_ids(cluster) == []


def test_modify_that_changed_nothing_does_not_undo_a_later_one(cluster, client):
    client.run_command("modify_order", 1, "S")
    other_session = open_session(cluster, 1, 1)
    other_session.send_requests(ModifyOrder(1, "E", 10))
    other_session.expect_report(Modified, side="E")
    client.expect_events(SESSION_ENDED)
    client.run_command("move_to_gateway", 0)
    client.expect_events("system_event", "resolved 1 open", READY)
    client.run_command("enter_order")  # It follows any Modify at the engine.
    client.expect_events("accepted 2")
    session = send_login(cluster)
    session.expect_login()
    sides = {report.order_id: report.side for report in (session.receive_report() for _ in "12")}
    assert sides == {1: "E", 2: "S"}


@pytest.mark.parametrize("has_other_client", [False, True])
def test_cancel_of_an_unanswered_order_applies_only_without_another_client(cluster, client,
                                                                           has_other_client):
    gateway = cluster.gateways[0]
    if has_other_client:
        gateway.pause()
    client.run_command("enter_order")
    if not has_other_client:
        desk = RiskDesk(cluster)
        wait_until(lambda: desk.fetch_gateway_view(1)["open_order_count"] == 2)
    gateway.kill()
    client.run_command("cancel_order", 2)
    if has_other_client:
        assert open_session(cluster, 1, 1).enter_order(10, side="S") == 2
    client.run_command("move_to_gateway", 1)
    assert client.run_command("log_out") == ("false" if has_other_client else "true")
    assert fetch_open_order_ids(cluster) == ([1, 2] if has_other_client else [1])


def test_disabled_login_is_not_reported_as_a_takeover(cluster, client):
    RiskDesk(cluster).apply_action("login update U00001 --enabled false")
    client.expect_events(f"stopped {StopReason.LOGIN_DISABLED.value}")


def test_kill_and_reinstatement_are_not_another_client(cluster, client):
    desk = RiskDesk(cluster)
    desk.apply_action("account kill 1")
    cluster.gateways[0].kill()
    while (event := client.run_command("next_event")) != READY:
        assert not event.startswith("stopped")
    desk.apply_action("account reinstate 1")
    cluster.start_nodes()
    cluster.gateways[1].kill()
    client.expect_events("system_event", READY)
    client.run_command("enter_order")
    client.expect_events("accepted 2")


def test_client_gets_each_execution_of_two_generations_after_a_skipped_number(cluster, client,
                                                                              create_client):
    assert client.run_command("log_out") == "true"
    desk = RiskDesk(cluster)
    for generation in (5, 7):
        cluster.run_command("down")
        cluster.run_command("new-generation", "--accept-data-loss", f"--generation={generation}")
        cluster.start_nodes()
        session = open_session(cluster)
        session.enter_order(10, side="S")
        for _ in range(2):
            open_session(cluster, 2).execute_order(1)
            session.expect_report(Executed)
        wait_until(lambda: len(desk.export_trades("--account-id=1")) == generation - 3)

    executions = [f"executed {order_id}" for order_id in (1, 1, 2, 2)]
    # Only C++ has a cursor after each execution.
    expected_counts = [(generation << 48) + count for generation in (5, 7) for count in (1, 2)]
    for seen_count, cursor_count in enumerate([0, *expected_counts]):
        client = create_client()
        client.run_command("set_execution_count", cursor_count)
        client.expect_events("system_event", *executions[seen_count:], "resolved 2 open", READY)
        if isinstance(client, CppClient):
            counts = client.run_command("get_execution_counts").split()
            assert list(map(int, counts)) == expected_counts[seen_count:]


def skip_system_events(client):
    while (event := client.run_command("next_event")) == "system_event":
        pass
    return event


@pytest.mark.parametrize("recovery", ["one generation", "two generations", "restore"])
def test_client_that_missed_its_loss_stops_in_a_new_generation(cluster, client, tmp_path, recovery):
    cluster.gateways[0].kill()
    open_session(cluster, 1, gateway_index=1)
    if recovery == "restore":
        cluster.run_command("backup", tmp_path / "backup")
        restore_backup(cluster, tmp_path / "backup")
    for _ in range({"one generation": 1, "two generations": 2}.get(recovery, 0)):
        cluster.run_command("down")
        start_new_generation(cluster)
    assert skip_system_events(client) == SESSION_ENDED


def test_client_that_took_its_account_after_the_backup_keeps_it(cluster, create_client, tmp_path):
    open_session(cluster, 1)
    cluster.run_command("backup", tmp_path / "backup")
    client = create_client()
    client.expect_events("system_event", READY)
    restore_backup(cluster, tmp_path / "backup")
    assert skip_system_events(client).startswith("ready")


@pytest.mark.parametrize("client_class", [CppClient, PythonClient])
def test_client_keeps_accounts_whose_ids_exceed_one_packet(start_exchange, tmp_path, client_class):
    account_ids = range(10_000, 10_256)
    cluster = start_exchange(account_ids=account_ids)
    password = RiskDesk(cluster).fetch_json("login create", "desk", *account_ids)["password"]
    cluster.passwords["desk"] = password
    open_session(cluster, "desk")
    cluster.run_command("backup", tmp_path / "backup")
    client = client_class(cluster.gateway_addresses, "desk", password, len(account_ids))
    with contextlib.closing(client):
        expected_events = {f"ready {index} complete" for index in range(len(account_ids))}
        assert {skip_system_events(client) for _ in account_ids} == expected_events
        restore_backup(cluster, tmp_path / "backup")
        assert {skip_system_events(client) for _ in account_ids} == expected_events


def test_reconnect_in_a_new_generation_leaves_an_account_bound_later(cluster, create_client):
    desk = RiskDesk(cluster)
    password = desk.fetch_json("login create", "desk", 1)["password"]
    owner = create_client(get_credentials(cluster, 2))
    owner.expect_events("system_event", READY)
    client = create_client(("desk", password))
    client.expect_events("system_event", READY)
    desk.run_command("login bind", "desk", 2)
    cluster.run_command("down")
    start_new_generation(cluster)
    assert skip_system_events(client).startswith("ready")
    assert skip_system_events(owner).startswith("ready")


def test_fix_failover_in_a_new_generation_leaves_an_account_bound_later(fix_adapter):
    def is_order_accepted():
        client_order_id = str(connection.next_number)
        connection.send_message(make_order(client_order_id))
        return connection.skip_to_message(ClOrdID=client_order_id)["ExecType"] == "0"

    cluster = fix_adapter.cluster
    owner = PythonClient(cluster.gateway_addresses, *get_credentials(cluster, 2), 1)
    with contextlib.closing(owner):
        owner.expect_events("system_event", READY)
        connection = log_on(fix_adapter)
        connection.wait_until_recovered()
        RiskDesk(cluster).run_command("login bind", "U00001", 2)
        cluster.run_command("down")
        start_new_generation(cluster)
        wait_until(is_order_accepted, "the adapter's failover")
        assert skip_system_events(owner).startswith("ready")


def test_cancel_after_a_crash_takes_no_account_in_a_new_generation(fix_adapter):
    cluster = fix_adapter.cluster
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    for gateway in reversed(cluster.gateways):  # The adapter's is last: no failover.
        gateway.kill()
    connection.send_message(make_cancel("b", "a"))
    connection.log_out()
    fix_adapter.stop_process()
    cluster.start_nodes()
    owner = PythonClient(cluster.gateway_addresses, *get_credentials(cluster, 1), 1)
    with contextlib.closing(owner):
        assert wait_for_login_outcome(owner).startswith("ready")
        cluster.run_command("down")
        start_new_generation(cluster)
        fix_adapter.start_process()
        assert fix_adapter.stop_process(signal.SIGTERM) == 0  # Waits for the pursuit's login.
        assert wait_for_login_outcome(owner).startswith("ready")


def wait_for_login_outcome(client):
    while not (event := client.run_command("next_event")).startswith(("ready", "stopped")):
        pass
    return event


def test_cancel_after_a_crash_leaves_an_account_bound_later(fix_adapter):
    cluster = fix_adapter.cluster
    owner = PythonClient(cluster.gateway_addresses[::-1], *get_credentials(cluster, 2), 1)
    with contextlib.closing(owner):
        wait_for_login_outcome(owner)
        connection = log_on(fix_adapter)
        connection.enter_order("a")
        RiskDesk(cluster).run_command("login bind", "U00001", 2)
        for gateway in reversed(cluster.gateways):  # The adapter's is last: no failover.
            gateway.kill()
        connection.send_message(make_cancel("b", "a"))
        connection.log_out()
        fix_adapter.stop_process()
        cluster.run_command("down")
        start_new_generation(cluster)
        fix_adapter.start_process()
        fix_adapter.stop_process(signal.SIGTERM)  # Waits for the pursuit's login.
        assert wait_for_login_outcome(owner).startswith("ready")


def test_reconnect_leaves_an_account_that_has_replaced_another_at_its_index(cluster):
    desk = RiskDesk(cluster)
    password = desk.fetch_json("login create", "desk", 1)["password"]
    desk.run_command("login bind desk 3")
    owner = PythonClient(cluster.gateway_addresses, *get_credentials(cluster, 2), 1)
    client = PythonClient(cluster.gateway_addresses, "desk", password, 1)
    with contextlib.closing(owner), contextlib.closing(client):
        wait_for_login_outcome(owner)
        wait_for_login_outcome(client)
        for gateway in cluster.gateways:
            gateway.kill()
        for command in ["login update desk --enabled false", "login unbind desk 3",
                        "login bind desk 2", "login update desk --enabled true"]:
            desk.run_command(command)
        cluster.run_command("down")
        start_new_generation(cluster)
        wait_for_login_outcome(client)
        assert wait_for_login_outcome(owner).startswith("ready")
