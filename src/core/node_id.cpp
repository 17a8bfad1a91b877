#include "core/node_id.h"

#include <fmt/core.h>

#include <array>

namespace kestrel {

const char* get_role_name(Role role) {
  constexpr std::array kNames{"gateway", "engine", "sequencer",  "account-service",
                              "admin",   "tool",   "subscribers"};
  return to_underlying(role) < kNames.size() ? kNames[to_underlying(role)] : "unknown";
}

std::string format_node_name(NodeId node_id) {
  const char* role_name = get_role_name(node_id.role);
  if (node_id.role == Role::kEngine) {
    return fmt::format("{}-{}-{}", role_name, node_id.index, node_id.replica_index);
  }
  const int number = node_id.role == Role::kSequencer ? node_id.replica_index : node_id.index;
  return fmt::format("{}-{}", role_name, number);
}

}  // namespace kestrel
