#pragma once

#include <tuple>

#include "wire/ouch.h"

namespace kestrel::ouch {

/// The order that an undecoded message probably refers to; for a replace, its original order.
/// It may be wrong, so it serves only for prefetching.
struct OrderHint {
  OrderId order_id{};
  std::uint8_t account_index = 0;
};

namespace detail {

/// Returns the offset of the first option of each alternative, indexed by its type byte.
template <typename... Messages>
consteval auto make_option_offsets(std::type_identity<std::variant<Messages...>> /*alternatives*/) {
  std::array<std::uint8_t, 256> offsets{};
  ((offsets[Layout<Messages>::kType] = Layout<Messages>::kFixedSize + kAppendageLengthSize), ...);
  return offsets;
}

inline constexpr std::array kOptionOffsets{make_option_offsets(std::type_identity<Request>{}),
                                           make_option_offsets(std::type_identity<Report>{})};

}  // namespace detail

/// Correct for each order message whose UserRefIdx, if any, is its first option, as encode_packet
/// writes it. Accepts any bytes.
[[nodiscard]] inline OrderHint read_order_hint(Bytes message, bool is_report) {
  const std::size_t id_offset = is_report ? 1 + sizeof(Timestamp) : 1;
  if (message.size() < id_offset + sizeof(OrderId)) [[unlikely]] {
    return {};
  }
  const auto order_id = load_value<std::uint32_t>(message.subspan(id_offset));
  constexpr std::size_t kOptionSize = 3;  // Length, tag and value.
  const std::size_t offset = detail::kOptionOffsets[is_report][std::to_integer<int>(message[0])];
  const Bytes option = message.subspan(std::min(offset, message.size() - kOptionSize));
  const bool has_index =
      option[0] == std::byte{2} && static_cast<OptionTag>(option[1]) == OptionTag::kUserRefIndex;
  return {OrderId{boost::endian::big_to_native(order_id)},
          std::to_integer<std::uint8_t>(has_index ? option[2] : std::byte{})};
}

/// Calls `visitor` if `bytes` decodes as a `Message`.
template <typename Message>
void visit_if_type(Bytes bytes, auto&& visitor) {
  std::ignore = detail::Dispatcher<std::variant<Message>>::decode(bytes, visitor);
}

}  // namespace kestrel::ouch
