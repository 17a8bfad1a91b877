"""Tests TLS on the admin API and on FIX."""

import contextlib
import http.client
import http.server
import json
import os
import socket
import ssl
import threading

import pytest

from support.cluster import BUILD_DIRECTORY, run_kestrel, run_program
from support.fix import FIX_PORT, Adapter, RawConnection, make_order
from support.recovery import restore_backup
from support.risk_desk import RiskDesk
from support.waiting import TIMEOUT_SECONDS, wait_until

TLS_PORTS = [9443, 9444]  # Free, because each cluster has its own loopback address.


def generate_certificate(certificate_path, key_path, common_name, alternative_name):
    run_program("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                "-noenc", "-subj", f"/CN={common_name}", "-keyout", key_path,
                "-out", certificate_path, "-addext", f"subjectAltName={alternative_name}")


def write_certificate(cluster):
    """Replace the cluster's certificate and key, and return a client context that trusts them."""
    certificate_path = cluster.directory / "tls.crt"
    generate_certificate(certificate_path, cluster.directory / "tls.key", "exchange",
                         f"IP:{get_host(cluster)}")
    return ssl.create_default_context(cafile=certificate_path)


def get_host(cluster):
    return cluster.config["hosts"][0]["address"]


@pytest.fixture
def cluster(init_exchange):
    return init_exchange("tls_certificate_path=tls.crt", "tls_key_path=tls.key",
                         *(f"nodes.admin-{index}.tls_port={port}"
                           for index, port in enumerate(TLS_PORTS)))


@pytest.fixture
def tls_context(cluster):
    context = write_certificate(cluster)
    cluster.start_nodes()
    return context


def fetch_path(cluster, context, path):
    connection = http.client.HTTPSConnection(get_host(cluster), TLS_PORTS[0], context=context,
                                             timeout=TIMEOUT_SECONDS)
    with contextlib.closing(connection):
        connection.request("GET", path, headers={"Authorization": f"Bearer {cluster.admin_token}"})
        response = connection.getresponse()
        return response.status, response.read()


def test_restored_cluster_has_its_certificate_and_key(cluster, tls_context, tmp_path):
    cluster.run_command("backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup")
    assert fetch_path(cluster, tls_context, "/api/v1/day/show")[0] == 200
    assert (cluster.directory / "tls.key").stat().st_mode & 0o077 == 0


def test_command_verifies_the_certificate_and_fails_over(cluster, tls_context, tmp_path):
    urls = [f"https://{get_host(cluster)}:{port}" for port in TLS_PORTS]
    environment = os.environ | {
        "KESTREL_ADMIN_URL": ",".join(urls),
        "KESTREL_ADMIN_TOKEN": RiskDesk(cluster).create_operator("anna", "admin").token}
    assert "not trusted" in run_kestrel("day", "show", "--timeout=1", env=environment,
                                        expected_exit_code=1).stderr
    environment["SSL_CERT_FILE"] = str(cluster.directory / "tls.crt")
    path = tmp_path / "import.csv"
    path.write_text("account_id,balance\n" + "".join(f"{id},5\n" for id in range(1000, 11000)))
    run_kestrel("account", "import", path, env=environment)
    cluster.nodes["admin-0"].kill()
    for command, key, expected in [("account list", "account_count", 10100),
                                   ("operator show", "admin_urls", urls)]:
        result = run_kestrel(*command.split(), "--json", env=environment)
        assert json.loads(result.stdout)[key] == expected


def test_console_address_has_the_tls_port_of_a_responding_node(cluster, tls_context):
    for index, port in enumerate(TLS_PORTS):
        assert run_kestrel("console", "--config", cluster.directory).stdout == (
            f"https://{get_host(cluster)}:{port}/#token={cluster.admin_token}\n")
        cluster.nodes[f"admin-{index}"].kill()


def test_tls_port_serves_only_the_api_and_only_by_tls_1_3(cluster, tls_context):
    assert {path: fetch_path(cluster, tls_context, path)[0]
            for path in ["/", "/health", "/api/v1/day/show", "/metrics", "/status", "/stalls"]} == {
        "/": 200, "/health": 200, "/api/v1/day/show": 200, "/metrics": 404, "/status": 404,
        "/stalls": 404}
    tls_context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(ssl.SSLError):
        fetch_path(cluster, tls_context, "/")


def test_new_certificate_applies_at_once_and_an_invalid_one_does_not(cluster, tls_context):
    new_context = write_certificate(cluster)
    assert fetch_path(cluster, new_context, "/health")[0] == 200
    (cluster.directory / "tls.key").write_text("no key")
    assert fetch_path(cluster, new_context, "/health")[0] == 200
    cluster.nodes["admin-0"].wait_for_log_message("kept the previous TLS certificate")
    result = run_program(BUILD_DIRECTORY / "kestrel-fix", "--gateways",
                         cluster.gateway_addresses[0], "--state-directory=fix", "--port=0",
                         "--tls-certificate=tls.crt", "--tls-key=tls.key", cwd=cluster.directory,
                         expected_exit_code=1)
    assert "cannot load tls.key" in result.stderr


def test_fix_session_trades_over_tls_through_a_new_certificate(cluster, tls_context):
    options = ["--tls-certificate", cluster.directory / "tls.crt",
               "--tls-key", cluster.directory / "tls.key"]
    with contextlib.closing(Adapter(cluster, options)) as adapter:
        with socket.create_connection((adapter.host, FIX_PORT), TIMEOUT_SECONDS) as plain_socket:
            plain_socket.sendall(b"8=FIX.4.4\x019=5\x0135=A\x0110=000\x01")
            adapter.wait_for_log_message("closing a TLS connection")
        buyer = RawConnection(adapter, login=99, tls_context=tls_context)
        buyer.send_logon().expect_message(MsgType="A")
        seller = RawConnection(adapter, login=100, tls_context=write_certificate(cluster))
        seller.send_logon().expect_message(MsgType="A")
        order_count = 20_000  # Their reports exceed the sockets' buffers.
        buyer.socket.sendall(b"".join(buyer.encode_message(make_order(f"b{index}", OrderQty=1))
                                      for index in range(order_count)))
        for index in range(order_count):
            buyer.expect_message(ExecType=0, ClOrdID=f"b{index}")
        seller.send_message(make_order("s", Side=2, OrderQty=1))
        buyer.expect_message(ExecType="F", ClOrdID="b0")
        seller.socket.close()
        adapter.wait_for_log_message("login U00100 disconnected")


@pytest.mark.parametrize("host, common_name, alternative_name, is_valid", [
    ("localhost", "localhost", "DNS:other.example", False),
    ("127.0.0.1", "*.*.*.*", "DNS:other.example", False),
    ("127.0.0.1", "exchange", "IP:127.0.0.2", False),
    ("LocalHost", "exchange", "DNS:localhost", True),
    ("127.0.0.1", "exchange", "IP:127.0.0.1", True)])
def test_token_is_sent_only_to_the_host_that_the_certificate_covers(tmp_path, host, common_name,
                                                                    alternative_name, is_valid):
    paths = [tmp_path / "tls.crt", tmp_path / "tls.key"]
    generate_certificate(*paths, common_name, alternative_name)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*paths)
    authorizations = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            authorizations.append(self.headers["Authorization"])
            self.send_error(400)

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        environment = os.environ | {"KESTREL_ADMIN_TOKEN": "token", "SSL_CERT_FILE": str(paths[0])}
        error = run_kestrel("day", "show", f"--url=https://{host}:{server.server_port}",
                            f"--timeout={TIMEOUT_SECONDS if is_valid else 3}", env=environment,
                            expected_exit_code=1).stderr
        server.shutdown()
    assert ("Bearer token" in authorizations) == is_valid
    assert ("for another host" in error) != is_valid


def test_drop_copy_refuses_a_mistyped_url_at_its_start(tmp_path):
    result = run_program(BUILD_DIRECTORY / "kestrel-fix", "--drop-copy", "--port=0",
                         "--admin-urls=htp://127.0.0.1:1", "--state-directory", tmp_path,
                         expected_exit_code=1)
    assert 'URL "htp://127.0.0.1:1" is not of the form' in result.stderr


def test_certificate_with_the_previous_modification_time_applies(cluster, tls_context):
    times = {path: path.stat().st_mtime_ns for path in cluster.directory.glob("tls.*")}
    new_context = write_certificate(cluster)
    for path, time in times.items():
        os.utime(path, ns=(time, time))
    assert fetch_path(cluster, new_context, "/health")[0] == 200


def test_certificate_applies_once_its_key_is_readable(cluster, tls_context):
    """The adapter lacks the capabilities with which root reads any file."""
    paths = [cluster.directory / "tls.crt", cluster.directory / "tls.key"]
    with contextlib.closing(Adapter(cluster, ["--tls-certificate", paths[0],
                                              "--tls-key", paths[1]])) as adapter:
        if os.geteuid() == 0:
            adapter.stop_process()
            adapter.command[:0] = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
            adapter.start_process()
        new_context = write_certificate(cluster)
        paths[1].chmod(0)
        RawConnection(adapter, tls_context=tls_context)
        paths[1].chmod(0o600)
        RawConnection(adapter, tls_context=new_context).send_logon().expect_message(MsgType="A")


def test_fix_session_times_out_within_a_tls_record(cluster, tls_context):
    RiskDesk(cluster).apply_action("login update U00001 --cancel-on-disconnect true")
    options = ["--tls-certificate", cluster.directory / "tls.crt",
               "--tls-key", cluster.directory / "tls.key"]
    with contextlib.closing(Adapter(cluster, options)) as adapter:
        connection = RawConnection(adapter, tls_context=tls_context).send_logon(HeartBtInt=3)
        connection.send_message(make_order("resting"))
        connection.skip_to_message(ExecType=0)
        os.write(connection.socket.fileno(), b"\x17\x03\x03\x00\x40half")
        wait_until(lambda: not RiskDesk(cluster).fetch_json("orders list --account-id 1")["orders"],
                   "cancel on disconnect")
