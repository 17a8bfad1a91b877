#pragma once

#include <cstdint>

#include "channel/channel_table.h"

namespace kestrel {

/// The payload is an ActionTimeReply, from any replica of the sequencer.
inline constexpr MessageKind kActionTimeReplyKind{249};

/// Sends a copy of each ActionTimeReply outside its channel, where it would wait for a sync, also
/// behind the confirmation of another action. A halt or a limit is submitted only after that reply,
/// which confirms nothing and needs only the commit. Every replica sends one, so that a lost
/// datagram or a broken link does not delay it.
class TimeReplySender {
 public:
  explicit TimeReplySender(Transport& transport) : transport_{transport} {}

  /// Call for an admin node's channel whose state has changed. Unless `is_serving`, the new
  /// messages are from a replay and are skipped.
  void flush_channel(const Channel& channel, bool is_serving);

 private:
  struct Progress {
    std::uint32_t session = 0;
    std::uint64_t scanned_count = 0;
  };

  Transport& transport_;
  PeerMap<Progress> peers_;
};

}  // namespace kestrel
