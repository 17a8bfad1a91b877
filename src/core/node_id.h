#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "core/ids.h"

namespace kestrel {

enum class Role : std::uint8_t {
  kGateway,
  kEngine,
  kSequencer,
  kAccountService,
  kAdmin,
  kTool,         // Not in the config: replies go to the address of its latest datagram.
  kSubscribers,  // Destination only: every gateway and account service.
};

inline constexpr std::uint8_t kReplicaCount = 3;

struct NodeId {
  Role role{};
  std::uint8_t replica_index = 0;  // 0 unless the role is replicated.
  std::uint16_t index = 0;         // Gateway, engine or account service number; else 0.

  auto operator<=>(const NodeId&) const = default;
};

inline constexpr NodeId kAllSubscribers{Role::kSubscribers};

[[nodiscard]] constexpr bool is_replicated(Role role) {
  return role == Role::kEngine || role == Role::kSequencer;
}

[[nodiscard]] constexpr NodeId make_gateway_node(GatewayId gateway_id) {
  return {Role::kGateway, 0, to_underlying(gateway_id)};
}

[[nodiscard]] constexpr NodeId make_engine_node(EngineId engine_id,
                                                std::uint8_t replica_index = 0) {
  return {Role::kEngine, replica_index, to_underlying(engine_id)};
}

[[nodiscard]] constexpr NodeId make_sequencer_node(std::uint8_t replica_index = 0) {
  return {Role::kSequencer, replica_index, 0};
}

[[nodiscard]] constexpr NodeId make_account_service_node(std::size_t index) {
  return {Role::kAccountService, 0, static_cast<std::uint16_t>(index)};
}

/// Returns another member of the replica group of `node_id`. Replica 0 also names the whole group.
[[nodiscard]] constexpr NodeId get_replica(NodeId node_id, std::uint8_t replica_index) {
  return {node_id.role, replica_index, node_id.index};
}

/// Returns "gateway", "engine", "sequencer", "account-service" and so on.
[[nodiscard]] const char* get_role_name(Role role);

/// Returns "gateway-3", "engine-2-1" (engine 2, replica 1), "sequencer-1", "account-service-0".
[[nodiscard]] std::string format_node_name(NodeId node_id);

}  // namespace kestrel
