#include "wire/order_label.h"

#include <fmt/core.h>

#include <charconv>

namespace kestrel::soup {
namespace {

constexpr std::string_view kReductionPrefix = "reduce_label=";

std::string_view get_prefix(bool is_for_cancel) {
  return is_for_cancel ? "cancel_label=" : "order_label=";
}

/// Removes a decimal number and its comma from `text`.
bool consume_number(std::string_view& text, auto& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end == text.end() || *end != ',') {
    return false;
  }
  text = {end + 1, text.end()};
  return true;
}

}  // namespace

std::string encode_label(const LabelPacket& label) {
  if (label.target_quantity != 0) {
    return fmt::format("{}{},{},{},{}", kReductionPrefix, label.account_index, label.order_id,
                       label.target_quantity, label.text);
  }
  return fmt::format("{}{},{},{}", get_prefix(label.is_for_cancel), label.account_index,
                     label.order_id, label.text);
}

std::optional<LabelPacket> decode_label(std::string_view packet) {
  const bool is_reduction = packet.starts_with(kReductionPrefix);
  LabelPacket label{.is_for_cancel = is_reduction || packet.starts_with(get_prefix(true))};
  const std::string_view prefix = is_reduction ? kReductionPrefix : get_prefix(label.is_for_cancel);
  if (!packet.starts_with(prefix)) {
    return std::nullopt;
  }
  label.text = packet.substr(prefix.size());
  std::uint32_t order_id = 0;
  if (!consume_number(label.text, label.account_index) || !consume_number(label.text, order_id) ||
      (is_reduction &&
       (!consume_number(label.text, label.target_quantity) || label.target_quantity == 0)) ||
      label.text.empty() || label.text.size() > OrderLabel::kMaxSize) {
    return std::nullopt;
  }
  label.order_id = OrderId{order_id};
  return label;
}

}  // namespace kestrel::soup
