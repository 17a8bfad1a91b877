#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "core/node.h"
#include "core/result.h"

namespace kestrel {

/// What a node does to the inbound datagrams that match. Each fraction is an independent
/// probability from 0 to 1.
struct FaultRule {
  std::vector<MessageKind> kinds;    // Empty matches every kind.
  std::vector<std::string> sources;  // Node names or role names. Empty matches every source.
  double drop = 0;
  double duplicate = 0;
  double reorder = 0;  // Held until a later datagram of its source and kind has been delivered.
  double corrupt = 0;  // One bit is flipped before authentication.
  double delay_ms = 0;

  bool operator==(const FaultRule&) const = default;
};

/// The body of PUT /faults, which replaces the node's rules. The first matching rule applies.
/// Datagrams that are already delayed keep their delivery times.
struct FaultRules {
  std::uint64_t seed = 0;
  std::vector<FaultRule> rules;

  bool operator==(const FaultRules&) const = default;
};

/// Returns true if `name` is the name of `node_id` or of its role.
[[nodiscard]] bool matches_source(std::string_view name, NodeId node_id);

/// The JSON form is {"seed": 1, "rules": [{"kinds": ["stream"], "drop": 0.01}]}.
[[nodiscard]] std::string format_fault_rules(const FaultRules& rules);
[[nodiscard]] Result<FaultRules> parse_fault_rules(std::string_view json_text);

}  // namespace kestrel
