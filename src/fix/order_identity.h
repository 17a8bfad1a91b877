#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <optional>
#include <string>

#include "core/ids.h"

// The names of an order, which the trading session, the drop copy and the rebuild must derive
// alike.

namespace kestrel::fix {

/// Returns the OrderID (37) of the chain that the login `username` starts with `order_id`.
[[nodiscard]] inline std::string format_fix_order_id(const std::string& username,
                                                     OrderId order_id) {
  return fmt::format("{}-{}", username, to_underlying(order_id));
}

/// Returns the OUCH ClOrdID with which the adapter enters the order with `key`.
[[nodiscard]] inline std::string make_ouch_client_order_id(std::uint64_t key) {
  return fmt::format("{:014X}", key);
}

/// The inverse of make_ouch_client_order_id. Returns std::nullopt for an order that no adapter has
/// entered.
[[nodiscard]] std::optional<std::uint64_t> parse_order_key(const std::string& ouch_client_order_id);

/// Returns the text that stands for a FIX ClOrdID in the order record: `client_order_id` itself if
/// a label can hold it, and otherwise its start, "~" and a hash.
[[nodiscard]] std::string make_label_text(const std::string& client_order_id);

}  // namespace kestrel::fix
