#pragma once

#include <algorithm>
#include <span>

#include "core/node_context.h"

namespace kestrel {

/// Returns how many `Value`s fit one datagram after a `Header`.
template <WireValue Header, WireValue Value>
[[nodiscard]] std::size_t get_array_capacity(const ClusterConfig& config) {
  return (config.get_max_payload_size() - sizeof(Header)) / sizeof(Value);
}

/// Removes at most `max_count` values from the start of `values` and returns them.
template <typename Value>
[[nodiscard]] std::span<Value> consume_prefix(std::span<Value>& values, std::size_t max_count) {
  const std::span<Value> prefix = values.first(std::min(values.size(), max_count));
  values = values.subspan(prefix.size());
  return prefix;
}

/// Sends `values` in datagrams of `header` and at most `max_count` values each.
template <WireValue Header, WireValue Value>
void send_array(Transport& transport, NodeId destination, MessageKind kind, const Header& header,
                const std::vector<Value>& values, std::size_t max_count) {
  for (std::span remaining{values}; !remaining.empty();) {
    const Bytes body = std::as_bytes(consume_prefix(remaining, max_count));
    transport.send(destination, kind, to_bytes(header), body);
  }
}

}  // namespace kestrel
