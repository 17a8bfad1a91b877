#pragma once

#include <optional>
#include <string>

#include "core/flag.h"
#include "core/ids.h"
#include "core/money.h"
#include "core/padded_text.h"
#include "wire/message_type.h"

// A label is a client's own name for a request, if that is longer than OUCH's ClOrdID. It changes
// no outcome, and only the order record shows it.

namespace kestrel {

/// Directly precedes its Enter, Replace or Cancel on a gateway's channel. It gets no response.
struct OrderLabel {
  static constexpr std::size_t kMaxSize = 64;

  MessageType type = MessageType::kOrderLabel;
  Flag is_for_cancel = false;
  Username username{};
  AccountId account_id{};
  OrderId order_id{};
  std::array<char, kMaxSize> text{};  // Padded with zeros.
  Quantity target_quantity = 0;       // See LabelPacket.
  std::uint32_t padding = 0;

  [[nodiscard]] std::string_view get_text() const {
    const std::string_view padded{text.data(), text.size()};
    return padded.substr(0, padded.find('\0'));
  }
};

namespace soup {

/// The text of a debug packet: `order_label=INDEX,USERREFNUM,TEXT`, `cancel_label=...`, or with a
/// `target_quantity`, `reduce_label=INDEX,USERREFNUM,QUANTITY,TEXT`.
struct LabelPacket {
  bool is_for_cancel = false;
  std::uint8_t account_index = 0;
  OrderId order_id{};
  std::string_view text;
  /// The open plus executed quantity to which a Cancel or Modify reduces its order, perhaps in
  /// several steps. 0 for any other request.
  Quantity target_quantity = 0;

  bool operator==(const LabelPacket&) const = default;
};

[[nodiscard]] std::string encode_label(const LabelPacket& label);
/// Returns std::nullopt unless `packet` is well-formed, with 1 to OrderLabel::kMaxSize characters.
[[nodiscard]] std::optional<LabelPacket> decode_label(std::string_view packet);

}  // namespace soup
}  // namespace kestrel
