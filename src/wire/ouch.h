#pragma once

#include <tl/expected.hpp>

#include "core/bytes.h"
#include "wire/ouch_messages.h"
#include "wire/ouch_options.h"
#include "wire/soup.h"

/// Allocation-free OUCH 5.0 encoders and decoders, for both directions.
namespace kestrel::ouch {

enum class DecodeError : std::uint8_t {
  kEmptyMessage,
  kUnknownMessageType,
  kTruncatedMessage,
  kAppendageLengthMismatch,
  kInvalidOptionLength,
  kInvalidOptionValue,
};

template <typename Value = void>
using DecodeResult = tl::expected<Value, DecodeError>;

[[nodiscard]] const char* get_error_message(DecodeError error);

/// Returns a snake_case name such as "insufficient_balance", or "unknown".
[[nodiscard]] const char* get_reject_reason_name(RejectReason reason);
[[nodiscard]] const char* get_cancel_reason_name(CancelReason reason);

template <typename Message>
concept ReportMessage = requires(Message message) { message.timestamp; };

/// An upper bound on the size of an encoded `Message`, SoupBinTCP header included.
template <typename Message>
inline constexpr std::size_t kMaxPacketSize =
    requires(Message message) { message.execution_cursor; } ? soup::kMaxPacketSize
    : requires(Message message) { message.execution_time; } ? 104
    : requires(Message message) { message.post_only; }      ? 104
    : requires(Message message) { message.broken_price; }   ? 104
                                                            : 80;

namespace detail {

inline constexpr std::size_t kAppendageLengthSize = 2;

[[gnu::always_inline]] inline DecodeResult<> read_options(Bytes options, auto& message) {
  while (!options.empty()) {
    const auto length = std::to_integer<std::size_t>(options[0]);
    if (length == 0 || length >= options.size()) [[unlikely]] {
      return tl::unexpected{DecodeError::kInvalidOptionLength};
    }
    const auto tag = static_cast<OptionTag>(options[1]);
    if (!apply_option(message, tag, options.subspan(2, length - 1))) [[unlikely]] {
      return tl::unexpected{DecodeError::kInvalidOptionValue};
    }
    options = options.subspan(1 + length);
  }
  return {};
}

template <typename Message>
DecodeResult<> decode_message(Bytes bytes, auto& handler) {
  if (bytes.size() < Layout<Message>::kFixedSize) [[unlikely]] {
    return tl::unexpected{DecodeError::kTruncatedMessage};
  }
  Bytes appendage = bytes.subspan(Layout<Message>::kFixedSize);
  if (!appendage.empty() || Layout<Message>::kAppendage == Appendage::kRequired) {
    if (appendage.size() < kAppendageLengthSize) [[unlikely]] {
      return tl::unexpected{DecodeError::kTruncatedMessage};
    }
    const auto length = boost::endian::big_to_native(load_value<std::uint16_t>(appendage));
    appendage = appendage.subspan(kAppendageLengthSize);
    if (length != appendage.size()) [[unlikely]] {
      return tl::unexpected{DecodeError::kAppendageLengthMismatch};
    }
  }
  Message message;
  read_fixed_part(bytes.data(), message);
  if (const DecodeResult<> result = read_options(appendage, message); !result) [[unlikely]] {
    return result;
  }
  handler(std::as_const(message));
  return {};
}

/// Selects the alternative of `Variant` by the type byte.
template <typename Variant>
struct Dispatcher;

template <typename... Messages>
struct Dispatcher<std::variant<Messages...>> {
  static DecodeResult<> decode(Bytes bytes, auto& handler) {
    if (bytes.empty()) [[unlikely]] {
      return tl::unexpected{DecodeError::kEmptyMessage};
    }
    return decode_alternative<Messages...>(bytes, handler);
  }

  template <typename Message, typename... Remaining>
  static DecodeResult<> decode_alternative(Bytes bytes, auto& handler) {
    if (static_cast<char>(bytes[0]) == Layout<Message>::kType) {
      return decode_message<Message>(bytes, handler);
    }
    if constexpr (sizeof...(Remaining) > 0) {
      return decode_alternative<Remaining...>(bytes, handler);
    } else {
      return tl::unexpected{DecodeError::kUnknownMessageType};
    }
  }
};

}  // namespace detail

/// Decodes the payload of an unsequenced packet and, unless it is malformed, calls `handler` with
/// it. `handler` has an overload for each alternative of Request.
[[nodiscard]] DecodeResult<> decode_request(Bytes bytes, auto&& handler) {
  return detail::Dispatcher<Request>::decode(bytes, handler);
}

/// As decode_request, for the payload of a sequenced packet and the alternatives of Report.
[[nodiscard]] DecodeResult<> decode_report(Bytes bytes, auto&& handler) {
  return detail::Dispatcher<Report>::decode(bytes, handler);
}

// These copy a variant of about 600 bytes. The order path uses the handler overloads.
[[nodiscard]] DecodeResult<Request> decode_request(Bytes bytes);
[[nodiscard]] DecodeResult<Report> decode_report(Bytes bytes);

/// Writes `message` as one SoupBinTCP packet (sequenced for a report, else unsequenced) and returns
/// the packet's size. `output` has at least kMaxPacketSize<Message> bytes.
template <typename Message>
[[nodiscard]] std::size_t encode_packet(const Message& message, MutableBytes output) {
  using Layout = detail::Layout<Message>;
  KESTREL_ASSERT(output.size() >= kMaxPacketSize<Message>, "output has {} bytes", output.size());
  std::byte* const payload = output.data() + soup::kHeaderSize;
  detail::write_fixed_part(payload, message);

  std::byte* appendage = payload + Layout::kFixedSize;
  std::byte* const options = appendage + detail::kAppendageLengthSize;
  std::byte* end = options;
  detail::visit_options(
      message, [&](OptionTag tag, const auto& member) { detail::write_option(end, tag, member); });
  if (end == options && Layout::kAppendage == detail::Appendage::kOmittedIfEmpty) {
    end = appendage;
  } else {
    detail::write_field(appendage, static_cast<std::uint16_t>(end - options));
  }

  constexpr auto kType = ReportMessage<Message> ? soup::PacketType::kSequencedData
                                                : soup::PacketType::kUnsequencedData;
  soup::encode_header(kType, end - payload, output.data());
  return end - output.data();
}

/// Appends the result of encode_packet to `output`.
template <typename Message>
void append_packet(ByteBuffer& output, const Message& message) {
  std::array<std::byte, kMaxPacketSize<Message>> packet;
  const std::size_t packet_size = encode_packet(message, packet);
  append_bytes(output, Bytes{packet.data(), packet_size});
}

}  // namespace kestrel::ouch
