#pragma once

#include <boost/endian/conversion.hpp>
#include <cstring>
#include <tuple>

#include "wire/ouch_messages.h"

/// The fixed part of each OUCH message. One field list drives both the encoder and the decoder, and
/// every offset is a compile-time constant.
namespace kestrel::ouch::detail {

/// When a message has its 2-byte appendage length.
enum class Appendage : std::uint8_t {
  kRequired,
  kOptional,  // Always encoded; may be absent on input.
  kOmittedIfEmpty,
};

template <char Type, std::size_t FixedSize, Appendage AppendageRule>
struct LayoutConstants {
  static constexpr char kType = Type;
  static constexpr std::size_t kFixedSize = FixedSize;  // Includes the type byte.
  static constexpr Appendage kAppendage = AppendageRule;
};

/// Specializations add get_fields, which returns references to the fields in wire order.
template <typename Message>
struct Layout;

template <>
struct Layout<EnterOrder> : LayoutConstants<'O', 45, Appendage::kRequired> {
  static auto get_fields(auto& message) {
    return std::tie(message.order_id, message.side, message.quantity, message.symbol, message.price,
                    message.time_in_force, message.display, message.capacity, message.sweep,
                    message.cross, message.client_order_id);
  }
};

template <>
struct Layout<ReplaceOrder> : LayoutConstants<'U', 38, Appendage::kRequired> {
  static auto get_fields(auto& message) {
    return std::tie(message.original_order_id, message.order_id, message.quantity, message.price,
                    message.time_in_force, message.display, message.sweep, message.client_order_id);
  }
};

template <>
struct Layout<CancelOrder> : LayoutConstants<'X', 9, Appendage::kOptional> {
  static auto get_fields(auto& message) { return std::tie(message.order_id, message.quantity); }
};

template <>
struct Layout<ModifyOrder> : LayoutConstants<'M', 10, Appendage::kOptional> {
  static auto get_fields(auto& message) {
    return std::tie(message.order_id, message.side, message.quantity);
  }
};

template <>
struct Layout<MassCancel> : LayoutConstants<'C', 17, Appendage::kRequired> {
  static auto get_fields(auto& message) {
    return std::tie(message.order_id, message.firm, message.symbol);
  }
};

template <char Type>
struct Layout<OrderEntryControl<Type>> : LayoutConstants<Type, 9, Appendage::kRequired> {
  static auto get_fields(auto& message) { return std::tie(message.order_id, message.firm); }
};

template <>
struct Layout<AccountQuery> : LayoutConstants<'Q', 1, Appendage::kOptional> {
  static auto get_fields(auto& /*message*/) { return std::tie(); }
};

template <>
struct Layout<SystemEvent> : LayoutConstants<'S', 10, Appendage::kOmittedIfEmpty> {
  static auto get_fields(auto& message) { return std::tie(message.timestamp, message.code); }
};

template <>
struct Layout<TradingStatus> : LayoutConstants<'H', 27, Appendage::kOmittedIfEmpty> {
  static auto get_fields(auto& message) {
    return std::tie(message.timestamp, message.symbol, message.state, message.cross,
                    message.auction_price);
  }
};

template <>
struct Layout<Accepted> : LayoutConstants<'A', 62, Appendage::kRequired> {
  static auto get_fields(auto& message) {
    return std::tie(message.timestamp, message.order_id, message.side, message.quantity,
                    message.symbol, message.price, message.time_in_force, message.display,
                    message.order_reference, message.capacity, message.sweep, message.cross,
                    message.state, message.client_order_id);
  }
};

template <>
struct Layout<Replaced> : LayoutConstants<'U', 66, Appendage::kRequired> {
  static auto get_fields(auto& message) {
    return std::tie(message.timestamp, message.original_order_id, message.order_id, message.side,
                    message.quantity, message.symbol, message.price, message.time_in_force,
                    message.display, message.order_reference, message.capacity, message.sweep,
                    message.cross, message.state, message.client_order_id);
  }
};

template <>
struct Layout<Canceled> : LayoutConstants<'C', 18, Appendage::kOmittedIfEmpty> {
  static auto get_fields(auto& message) {
    return std::tie(message.timestamp, message.order_id, message.quantity, message.reason);
  }
};

template <>
struct Layout<Modified> : LayoutConstants<'M', 18, Appendage::kOmittedIfEmpty> {
  static auto get_fields(auto& message) {
    return std::tie(message.timestamp, message.order_id, message.side, message.quantity);
  }
};

template <>
struct Layout<Executed> : LayoutConstants<'E', 34, Appendage::kRequired> {
  static auto get_fields(auto& message) {
    return std::tie(message.timestamp, message.order_id, message.quantity, message.price,
                    message.liquidity, message.match_number);
  }
};

template <>
struct Layout<BrokenTrade> : LayoutConstants<'B', 36, Appendage::kRequired> {
  static auto get_fields(auto& message) {
    return std::tie(message.timestamp, message.order_id, message.match_number, message.reason,
                    message.client_order_id);
  }
};

template <>
struct Layout<Rejected> : LayoutConstants<'J', 29, Appendage::kOmittedIfEmpty> {
  static auto get_fields(auto& message) {
    return std::tie(message.timestamp, message.order_id, message.reason, message.client_order_id);
  }
};

template <>
struct Layout<MassCancelResponse> : LayoutConstants<'X', 25, Appendage::kRequired> {
  static auto get_fields(auto& message) {
    return std::tie(message.timestamp, message.order_id, message.firm, message.symbol);
  }
};

template <>
struct Layout<AccountQueryResponse> : LayoutConstants<'Q', 13, Appendage::kOmittedIfEmpty> {
  static auto get_fields(auto& message) {
    return std::tie(message.timestamp, message.next_order_id);
  }
};

template <typename Field>
  requires std::is_scalar_v<Field>
void write_field(std::byte*& output, Field field) {
  boost::endian::native_to_big_inplace(field);
  std::memcpy(output, &field, sizeof(Field));
  output += sizeof(Field);
}

template <typename Field>
  requires std::is_scalar_v<Field>
void read_field(const std::byte*& input, Field& field) {
  std::memcpy(&field, input, sizeof(Field));
  boost::endian::big_to_native_inplace(field);
  input += sizeof(Field);
}

// Text is passed by reference: GCC splits a copy of the array into single bytes.

template <std::size_t Size>
void write_field(std::byte*& output, const PaddedText<Size>& field) {
  std::memcpy(output, field.data(), Size);
  output += Size;
}

template <std::size_t Size>
void read_field(const std::byte*& input, PaddedText<Size>& field) {
  std::memcpy(field.data(), input, Size);
  input += Size;
}

inline void write_field(std::byte*& output, Money field) { write_field(output, field.units); }
inline void read_field(const std::byte*& input, Money& field) { read_field(input, field.units); }

template <typename Message>
[[gnu::flatten]] inline void write_fixed_part(std::byte* output, const Message& message) {
  write_field(output, Layout<Message>::kType);
  std::apply(
      [output](const auto&... fields) mutable {
        static_assert((1 + ... + sizeof(fields)) == Layout<Message>::kFixedSize);
        (write_field(output, fields), ...);
      },
      Layout<Message>::get_fields(message));
}

template <typename Message>
[[gnu::flatten]] inline void read_fixed_part(const std::byte* input, Message& message) {
  ++input;  // Skips the type byte.
  std::apply([input](auto&... fields) mutable { (read_field(input, fields), ...); },
             Layout<Message>::get_fields(message));
}

}  // namespace kestrel::ouch::detail
