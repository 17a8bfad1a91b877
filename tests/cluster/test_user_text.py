"""Users' text stays text in the commands' tables and in exports."""

import json

import pytest

from kestrel_client import Accepted, ouch
from support.session import open_session


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


def test_audit_list_escapes_the_parameter_names_of_a_refused_request(cluster, desk):
    token = desk.create_operator("viewer", "viewer").token
    name = "\x1b[1A\x1b[2K\nforged row"
    cluster.nodes["admin-0"].send_request("POST", "/api/v1/account/kill",
                                          json.dumps({name: {name + "s": 1}}), token)
    lines = desk.run_command("audit list").stdout.splitlines()
    assert [line for line in lines if "forged row" in line and "account kill" in line]
    assert not [line for line in lines if line.startswith("forged row")]
    assert all(line.isprintable() for line in lines)


def test_order_export_escapes_control_characters_and_invalid_utf_8(cluster, desk):
    expected_cells = {b"\xff\x00\x1b[2K\x7f": r"\xff\x00\x1b[2K\x7f", b"\t=1\r": r"\x09=1\x0d",
                      b"\xc2\x9b\xc3": r"\xc2\x9b\xc3", "MÜLLER".encode(): "MÜLLER",
                      rb"a\b\x41": r"a\b\x5cx41", b'=A1,"x"': '\'=A1,"x"'}
    session = open_session(cluster)
    for text in expected_cells:
        packet = ouch.encode_packet(session.make_order(1, client_order_id="?" * 14))
        session.socket.sendall(packet.replace(b"?" * 14, text.ljust(14)))
        session.expect_report(Accepted)
    assert [row["client_order_id"] for row in desk.export_orders()] == [*expected_cells.values()]
