#pragma once

#include <array>
#include <cstdint>

#include "wire/sequencer_messages.h"

// Messages between an admin node and the sequencer that accompany an AdminRequest.

namespace kestrel {

/// Reads the clock by which the sequencer orders actions. See ActionTimes.
struct ActionTimeRequest {
  MessageType type = MessageType::kActionTimeRequest;
  std::array<std::uint8_t, 7> padding{};
  std::uint64_t tag = 0;  // Echoed.
};

struct ActionTimeReply {
  MessageType type = MessageType::kActionTimeReply;
  std::array<std::uint8_t, 7> padding{};
  std::uint64_t tag = 0;
  WallTime time;
};

/// A whole batch of one request. It gets kSuperseded if an action with a later `issue_time` has
/// changed one of its settings.
///
/// For a kill or the end of a day, the final AdminReply::sequence is that of the kKillConfirmed or
/// the closed market, which follows every trade that the action allows.
struct OrderedAdminRequest {
  MessageType type = MessageType::kOrderedAdminRequest;
  std::array<std::uint8_t, 7> padding{};
  /// When its caller issued it, by ActionTimeReply::time. The default stands for its commit.
  WallTime issue_time = WallTime::max();
  AdminRequest request;
};

}  // namespace kestrel
