"""Runs `kestrel verify` on histories that the test writes as tools/checker/README.md describes."""

import json
import struct
import zlib

import pytest
from kestrel_client import messages, ouch

from support.bench import run_bench
from support.cluster import run_kestrel

ACCOUNT_ID = 7
BALANCE = 1000


def write_history_file(path, version, *records):
    payload = b"".join(struct.pack("<HHI", record_type, len(body), record_id) + body
                       for record_type, record_id, body in [*records, (1, 0, b"")])
    path.write_bytes(b"KHST" + struct.pack("<III", version, len(payload), zlib.crc32(payload))
                     + payload)


def list_record_types(path):
    data, record_types = memoryview(path.read_bytes())[8:], []
    while data:
        (payload_size,) = struct.unpack_from("<I", data)
        payload, data = data[8:8 + payload_size], data[8 + payload_size:]
        while payload:
            record_type, body_size = struct.unpack_from("<HH", payload)
            record_types.append(record_type)
            payload = payload[8 + body_size:]
    return record_types


def test_check_after_the_load_knows_which_commits_preceded_each_request(tmp_path):
    stream_event, engine_record, batch_published, request, batch_applied = 18, 19, 21, 34, 38
    directory = tmp_path / "history"
    report = run_bench("--check", "after", "--rate", 2000, "--duration", 3, "--threads", 1,
                       "--warmup", 0, "--history", directory)
    assert report["check_time"] == "after"
    run_kestrel("verify", directory)
    client_types = list_record_types(directory / "clients-0.history")
    log_types = list_record_types(directory / "logs.history")
    request_indexes = [index for index, value in enumerate(client_types) if value == request]
    batch_ends = [index for index, value in enumerate(log_types) if value == batch_published]
    late_request_index = request_indexes[len(request_indexes) * 9 // 10]
    known_batch_count = client_types[:late_request_index].count(batch_applied)
    known_types = log_types[:batch_ends[known_batch_count - 1]]
    for record_type in (stream_event, engine_record):
        assert 0.2 < known_types.count(record_type) / log_types.count(record_type) < 0.98


@pytest.mark.parametrize("record_size", [32, 40])
@pytest.mark.parametrize("engine_id, expected_exit_code", [(0, 0), (255, 1)])
def test_engine_record_needs_a_valid_engine_id(tmp_path, record_size, engine_id,
                                               expected_exit_code):
    fence = struct.pack("<BBHIQ", 3, engine_id, 0, ACCOUNT_ID, 1).ljust(record_size, b"\0")
    version = 2 if record_size == 32 else 3
    write_history_file(tmp_path / "logs.history", version,
                       (17, 0, struct.pack("<QHH4?", 0, 1, 1, True, True, True, False)),
                       (19, 0, fence))
    write_history_file(tmp_path / "clients-0.history", version)
    result = run_kestrel("verify", tmp_path, expected_exit_code=expected_exit_code)
    assert ("invalid engine_id 255" in result.stderr) == (engine_id == 255)


@pytest.mark.parametrize("version", [1, 2, 3])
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
