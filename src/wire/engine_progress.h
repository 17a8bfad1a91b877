#pragma once

#include <compare>
#include <cstdint>

#include "core/node.h"
#include "wire/feed_records.h"
#include "wire/read_index.h"

// Datagrams with which an admin node learns how much output an engine has committed, so that it can
// tell whether a gateway or a feed has all of it. Release 0.4.0 ignores the request.

namespace kestrel {

inline constexpr MessageKind kEngineProgressRequestKind{242};
inline constexpr MessageKind kEngineProgressReplyKind{243};

/// A reply fits the smallest MTU.
inline constexpr std::size_t kMaxProgressGatewayCount = 60;

/// The end of the messages that a group has sent on a channel, or that its client has received.
struct ChannelPosition {
  std::uint64_t session = 0;
  std::uint64_t message_count = 0;

  auto operator<=>(const ChannelPosition&) const = default;
};

/// Followed by at most kMaxProgressGatewayCount GatewayId values.
struct EngineProgressRequest {
  std::uint64_t tag = 0;  // Echoed.
};

/// Followed by a ChannelPosition for each requested gateway.
struct EngineProgressReply {
  std::uint64_t tag = 0;
  std::uint64_t finished_index = 0;  // The reply is current if this has reached the ReadIndex.
  LeaderProgress leader;
  FeedPosition feed_position;  // Of the next message.
};

}  // namespace kestrel
