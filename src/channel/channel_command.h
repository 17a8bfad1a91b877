#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "core/node_id.h"
#include "replication/state_machine.h"
#include "wire/message_type.h"

namespace kestrel {

/// What a group logs. Each comment names the body. These values are stored: add new ones at the
/// end.
enum class CommandType : std::uint8_t {
  kMessages,      // The peer's next messages.
  kConfirmation,  // A Confirmation from the peer.
  kOpen,          // The nonce of the peer's next session.
  kClose,         // Empty.
  kPeerSilent,    // Empty.
  kVerified,      // A view, whose leader knows that no peer group contradicts this history.
  kTimer,         // Empty. See ChannelTable::set_timer.
};

inline constexpr std::size_t kPeerRoleCount = to_underlying(Role::kAdmin) + 1;
/// The messages that a group takes, indexed by the peer's role.
using AcceptedMessages = std::array<const MessageSizes*, kPeerRoleCount>;

/// The number of values that get_peer_index can return.
inline constexpr std::size_t kPeerIndexCount = kPeerRoleCount * kMaxGatewayCount;
inline constexpr int kPeerIndexBitCount = 11;
static_assert(kMaxGatewayCount == 256 && kPeerIndexCount <= 1 << kPeerIndexBitCount,
              "stored tags depend on these");

[[nodiscard]] constexpr bool is_valid_peer(NodeId peer) {
  return peer.role <= Role::kAdmin && peer.index < kMaxGatewayCount;
}

/// All replicas of a group have the same index. Requires is_valid_peer(peer).
[[nodiscard]] constexpr std::size_t get_peer_index(NodeId peer) {
  return to_underlying(peer.role) * kMaxGatewayCount + peer.index;
}

[[nodiscard]] constexpr CommandTag make_command_tag(CommandType type, NodeId peer) {
  return static_cast<CommandTag>(to_underlying(type) << kPeerIndexBitCount | get_peer_index(peer));
}

[[nodiscard]] constexpr CommandType get_command_type(CommandTag tag) {
  return static_cast<CommandType>(tag >> kPeerIndexBitCount);
}

[[nodiscard]] constexpr NodeId get_command_peer(CommandTag tag) {
  const std::size_t peer_index = tag % (1U << kPeerIndexBitCount);
  return {.role = static_cast<Role>(peer_index / kMaxGatewayCount),
          .index = static_cast<std::uint16_t>(peer_index % kMaxGatewayCount)};
}

}  // namespace kestrel
