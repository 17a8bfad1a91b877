"""Runs `kestrel verify` on histories that the test writes as tools/checker/README.md describes."""

import json
import struct
import zlib

import pytest
from kestrel_client import messages, ouch

from support.cluster import run_kestrel

ACCOUNT_ID = 7
BALANCE = 1000


def write_history_file(path, version, *records):
    payload = b"".join(struct.pack("<HHI", record_type, len(body), record_id) + body
                       for record_type, record_id, body in [*records, (1, 0, b"")])
    path.write_bytes(b"KHST" + struct.pack("<III", version, len(payload), zlib.crc32(payload))
                     + payload)


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize("price, expected_count", [(BALANCE, 1), (BALANCE + 1, 0)])
def test_wrong_refusal_sets_the_exit_code(tmp_path, version, price, expected_count):
    order = messages.EnterOrder(order_id=1, side="B", quantity=1, symbol="ABC", price=price)
    reject = messages.Rejected(order_id=1, reason=0x20, stream_sequence=0)
    write_history_file(tmp_path / "logs.history", version,
                       (16, 0, struct.pack("<I4xqq", ACCOUNT_ID, BALANCE, 0)),
                       (17, 0, struct.pack("<QHH4?", 0, 1, 1, True, True, False, False)))
    write_history_file(tmp_path / "clients-0.history", version,
                       (32, 0, struct.pack("<I", ACCOUNT_ID)),
                       (34, 0, ouch.encode_message(order)), (35, 0, ouch.encode_message(reject)))

    result = run_kestrel("verify", tmp_path, "--json", expected_exit_code=expected_count)
    assert json.loads(result.stdout)["wrong_refusal_count"] == expected_count
