"""Encoder and decoders for the OUCH 5.0 messages in `messages`, for both directions."""

import struct
from collections.abc import Iterator, Mapping
from dataclasses import fields
from typing import Any, NamedTuple, TypeVar

from . import soup
from .errors import DecodeError
from .messages import Message, Report, Request

_MessageType = TypeVar("_MessageType", bound=Message)


class _Option(NamedTuple):
    tag: int
    size: int
    value_type: type


class _Layout(NamedTuple):
    """What the codec needs of one message class. Reflection on each message would dominate it."""

    fixed_format: struct.Struct  # Without the type byte.
    fixed_fields: list[tuple[str, type, int]]  # Each name, type and size.
    fixed_names: list[str]
    text_names: list[str]
    option_defaults: dict[str, Any]  # In field order.
    defaults: dict[str, Any]  # Of every field.


_INTEGER_FORMATS = {1: "B", 2: "H", 4: "I", 8: "Q"}
_OPTIONS = {
    "minimum_quantity": _Option(3, 4, int),
    "post_only": _Option(12, 1, str),
    "side_filter": _Option(27, 1, str),
    "order_side": _Option(27, 1, str),
    "account_index": _Option(28, 1, int),
    "is_restated": _Option(100, 0, bool),
    "executed_quantity": _Option(101, 4, int),
    "execution_cursor": _Option(102, 9, dict),
    "is_history_unavailable": _Option(103, 0, bool),
    "is_balance_query": _Option(104, 0, bool),
    "balance": _Option(105, 8, int),
    "reserved": _Option(106, 8, int),
    "filled": _Option(107, 8, int),
    "stream_sequence": _Option(108, 8, int),
    "epoch": _Option(109, 8, int),
    "trading_day": _Option(110, 4, int),
    "execution_day": _Option(110, 4, int),
    "is_of_current_day": _Option(111, 0, bool),
    "has_cancel_on_disconnect": _Option(112, 0, bool),
    "is_auction_buy": _Option(113, 0, bool),
    "order_symbol": _Option(120, 8, str),
    "account_epoch": _Option(123, 8, int),
    "account_id": _Option(126, 4, int),
    "buy_exposure": _Option(140, 8, int),
    "sell_exposure": _Option(141, 8, int),
    "position_symbol": _Option(142, 8, str),
    "bought_quantity": _Option(143, 8, int),
    "sold_quantity": _Option(144, 8, int),
    "reports_breaks": _Option(150, 0, bool),
    "broken_quantity": _Option(151, 4, int),
    "broken_price": _Option(152, 8, int),
    "sided_liquidity": _Option(153, 1, str),
}
_SIGNED_FIELDS = {"balance", "reserved", "filled", "buy_exposure", "sell_exposure"}
_REQUEST_CLASSES = {subclass.TYPE: subclass for subclass in Request.__subclasses__()}
_REPORT_CLASSES = {subclass.TYPE: subclass for subclass in Report.__subclasses__()}
_OPTION_NAMES = {(message_class, option.tag): name
                 for message_class in (*_REQUEST_CLASSES.values(), *_REPORT_CLASSES.values())
                 for name, option in _OPTIONS.items() if hasattr(message_class, name)}


def _make_layout(message_class: type[Message]) -> _Layout:
    defaults = {field.name: field.default for field in fields(message_class)}
    fixed_fields: list[tuple[str, type, int]] = [
        (field.name, type(field.default), field.metadata["size"])
        for field in fields(message_class) if "size" in field.metadata]
    formats = [f"{size}s" if value_type is str else _INTEGER_FORMATS[size]
               for _, value_type, size in fixed_fields]
    return _Layout(struct.Struct(">" + "".join(formats)), fixed_fields,
                   [name for name, _, _ in fixed_fields],
                   [name for name, value_type, _ in fixed_fields if value_type is str],
                   {field.name: field.default for field in fields(message_class)
                    if field.name in _OPTIONS and "size" not in field.metadata}, defaults)


class _LayoutCache(dict[type[Message], _Layout]):
    def __missing__(self, message_class: type[Message]) -> _Layout:
        return self.setdefault(message_class, _make_layout(message_class))


_LAYOUTS = _LayoutCache()


def encode_message(message: Message) -> bytes:
    """Return `message` without framing. Raise ValueError if a value does not fit its field."""
    layout = _LAYOUTS[type(message)]
    values = vars(message)
    try:
        fixed_part = message.TYPE + layout.fixed_format.pack(*[
            soup.encode_text(name, values[name], size) if value_type is str else values[name]
            for name, value_type, size in layout.fixed_fields])
    except (struct.error, AttributeError, TypeError):
        for name, value_type, size in layout.fixed_fields:
            _encode_value(name, value_type, values[name], size)  # Its error names the field.
        raise
    options: list[tuple[int, bytes]] = []
    for name, default in layout.option_defaults.items():
        if values[name] != default:
            options += _encode_option(name, values[name])
    options += message.extra_options
    if not options and message.OMITS_EMPTY_APPENDAGE:
        return fixed_part
    appendage = b"".join(bytes([1 + len(value), tag]) + value for tag, value in options)
    return fixed_part + len(appendage).to_bytes(2, "big") + appendage


def encode_packet(message: Message) -> bytes:
    """Return `message` as a SoupBinTCP packet: sequenced for a report, else unsequenced."""
    packet_type = soup.SEQUENCED_DATA if isinstance(message, Report) else soup.UNSEQUENCED_DATA
    return soup.encode_packet(packet_type, encode_message(message))


def decode_request(payload: bytes) -> Request:
    return _decode_message(payload, _REQUEST_CLASSES)


def decode_report(payload: bytes) -> Report:
    return _decode_message(payload, _REPORT_CLASSES)


def _encode_value(name: str, value_type: type, value: int | str, size: int) -> bytes:
    if not isinstance(value, value_type):
        raise TypeError(f"{name} {value!r} is not of type {value_type.__name__}")
    if isinstance(value, str):
        return soup.encode_text(name, value, size)
    try:
        return value.to_bytes(size, "big", signed=name in _SIGNED_FIELDS)
    except OverflowError:
        raise ValueError(f"{name} {value} is out of range for its {size}-byte field") from None


def _decode_value(name: str, value_type: type, data: bytes) -> int | str:
    if value_type is str:
        return soup.decode_text(data)
    if value_type is bool:
        return True
    return int.from_bytes(data, "big", signed=name in _SIGNED_FIELDS)


def _encode_option(name: str, value: Any) -> list[tuple[int, bytes]]:
    tag, size, value_type = _OPTIONS[name]
    if value_type is bool:
        return [(tag, b"")]
    if value_type is dict:
        # Engine 0 is always present, so that an empty cursor differs from an absent one.
        counts = sorted({0: 0, **value}.items())
        return [(tag, bytes([engine_id]) + _encode_value(name, int, count, 8))
                for engine_id, count in counts]
    return [(tag, _encode_value(name, value_type, value, size))]


def _decode_message(payload: bytes, classes: Mapping[bytes, type[_MessageType]]) -> _MessageType:
    message_class = classes.get(payload[:1])
    if message_class is None:
        raise DecodeError(f"OUCH message type {payload[:1]!r} is unknown")
    layout = _LAYOUTS[message_class]
    offset = 1 + layout.fixed_format.size
    if len(payload) < offset:
        raise DecodeError(f"{message_class.__name__} has {len(payload)} of {offset} bytes")
    # A frozen dataclass's `__init__` makes a call for each field.
    message = object.__new__(message_class)
    values = vars(message)
    values.update(layout.defaults)
    values.update(zip(layout.fixed_names, layout.fixed_format.unpack_from(payload, 1)))
    for name in layout.text_names:
        values[name] = soup.decode_text(values[name])
    if len(payload) > offset or not message_class.OMITS_EMPTY_APPENDAGE:
        values.update(_decode_options(payload[offset:], message_class))
    return message


def _decode_options(appendage: bytes, message_class: type[Message]) -> dict[str, Any]:
    values: dict[str, Any] = {"extra_options": ()}
    for tag, data in _split_options(appendage):
        name = _OPTION_NAMES.get((message_class, tag))
        if name is None:
            values["extra_options"] += ((tag, data),)
        elif len(data) != _OPTIONS[name].size:
            raise DecodeError(f"option {name} has {len(data)} bytes, not {_OPTIONS[name].size}")
        elif _OPTIONS[name].value_type is dict:
            cursor = values.setdefault(name, {})
            if count := int.from_bytes(data[1:], "big"):
                cursor[data[0]] = count
        else:
            values[name] = _decode_value(name, _OPTIONS[name].value_type, data)
    return values


def _split_options(appendage: bytes) -> Iterator[tuple[int, bytes]]:
    options = appendage[2:]
    if int.from_bytes(appendage[:2], "big") != len(appendage) - 2:
        raise DecodeError(f"appendage length differs from the {len(options)} remaining bytes")
    while options:
        length = options[0]
        if not 0 < length < len(options):
            raise DecodeError(f"option length {length} is 0 or exceeds the appendage")
        yield options[1], options[2:1 + length]
        options = options[1 + length:]
