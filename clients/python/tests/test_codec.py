import pytest

from kestrel_client import DecodeError, format_price, messages, ouch, parse_price, soup


@pytest.mark.parametrize("message, expected_hex", [
    (messages.EnterOrder(1, "S", 2, "AB", 3, account_index=7),
     "4f 00000001 53 00000002 4142202020202020 0000000000000003 3059414e4e" + "20" * 14
     + "0003 021c07"),
    (messages.ReplaceOrder(1, 2, 3, 2**64 - 1, "?"),
     "55 00000001 00000002 00000003 ffffffffffffffff 3f594e" + "20" * 14 + "0000"),
    (messages.CancelOrder(1, 2, extra_options=((12, b"P"),)), "58 00000001 00000002 0003 020c50"),
    (messages.MassCancel(1, side_filter="B"), "43 00000001" + "20" * 12 + "0003 021b42"),
    (messages.AccountQuery(is_restated=True, execution_cursor={2: 5}),
     "51 0018 0164 0a66000000000000000000 0a66020000000000000005"),
    (messages.Accepted(1, "B", 2, "AB", 3, order_reference=4, executed_quantity=5, timestamp=9),
     "41 0000000000000009 00000001 42 00000002 4142202020202020 0000000000000003 3059"
     "0000000000000004 414e4e4c" + "20" * 14 + "0006 056500000005"),
    (messages.Canceled(1, 2, timestamp=9), "43 0000000000000009 00000001 00000002 55"),
    (messages.Executed(1, 2, 3, "R", 4, timestamp=9),
     "45 0000000000000009 00000001 00000002 0000000000000003 52 0000000000000004 0000"),
    (messages.Rejected(1, 0x20, stream_sequence=0),
     "4a 0000000000000000 00000001 0020" + "20" * 14 + "000a 096c0000000000000000"),
    (messages.AccountQueryResponse(reserved=-2),
     "51 0000000000000000 00000000 000a 096afffffffffffffffe"),
])
def test_message_matches_specified_layout(message, expected_hex):
    decode = ouch.decode_report if isinstance(message, messages.Report) else ouch.decode_request
    assert ouch.encode_message(message) == bytes.fromhex(expected_hex)
    assert decode(bytes.fromhex(expected_hex)) == message


@pytest.mark.parametrize("payload_hex, expected_error", [
    ("7a", "unknown"),
    ("58 00000001 000000", "has 8 of 9 bytes"),
    ("44 00000001 20202020", "appendage length"),
    ("51 0001", "appendage length"),
    ("51 0002 021c", "option length 2"),
    ("51 0004 031c0000", "account_index has 2 bytes"),
])
def test_malformed_request_raises_specific_error(payload_hex, expected_error):
    with pytest.raises(DecodeError, match=expected_error):
        ouch.decode_request(bytes.fromhex(payload_hex))


def test_reader_reassembles_packets_from_single_bytes():
    login = soup.LoginRequest("USER", "secret", soup.SessionPosition("AB", 42))
    stream = soup.encode_login_request(*login) + soup.encode_packet(soup.CLIENT_HEARTBEAT)
    reader = soup.PacketReader()
    first, second = [packet for byte in stream for packet in reader.read_packets(bytes([byte]))]
    assert soup.decode_login_request(first.payload) == login
    assert second == (soup.CLIENT_HEARTBEAT, b"")


def test_prices_convert_without_rounding():
    assert parse_price("12.0005") == 120_005
    assert format_price(-5) == "-0.0005"
    with pytest.raises(ValueError, match="4 decimal places"):
        parse_price("0.00001")


def test_grant_is_decimal_and_may_have_further_fields():
    assert soup.encode_grant(soup.Grant(255, 11, 10))[3:] == b"grant=255,11,10"
    assert soup.decode_grant(b"grant=255,11,10,x") == (255, 11, 10, None)
    assert soup.decode_grant(b"grant=255,11,10,0,x") == (255, 11, 10, 0)


@pytest.mark.parametrize("fields", [b"", b"0,1", b"0,1,", b"0,-1,0", b"0,1," + b"9" * 5000])
def test_malformed_grant_is_refused(fields):
    with pytest.raises(DecodeError, match="grant"):
        soup.decode_grant(b"grant=" + fields)


def test_numbered_login_has_its_run_in_the_session_name():
    assert soup.make_numbered_position(46, 1, is_reconnect=False) == ("T00000001A", 1)
    assert soup.make_numbered_position(36**9 - 1, 2, is_reconnect=True) == ("RZZZZZZZZZ", 2)
