#pragma once

#include <optional>

#include "channel/host_context.h"

namespace kestrel {

/// From a backup to its leader, since RuleVersion::kRelease041. The payload is a VerifiedPosition.
inline constexpr MessageKind kVerifiedPositionKind{239};

struct VerifiedPosition {
  std::uint64_t view = 0;  // Of the receiver, as GroupInput::get_view.
  /// The last entry that the sender's process has applied in a verified view.
  HistoryPosition position;
};

/// Passes a running replica's verification to a leader whose process has restarted.
class VerifiedPositionSender {
 public:
  /// The replica serves in a verified view.
  void record_position(const HostContext& host, MonotonicTime now) {
    position_ = host.replica.get_history_position();
    send_time_ = now + host.node.config.channel.heartbeat_interval;
  }

  /// The replica follows a leader that has not logged its verification.
  void send_position(const HostContext& host, MonotonicTime now) {
    if (position_ && now >= send_time_ &&
        host.node.versions->get_active_version() >= RuleVersion::kRelease041) {
      send_time_ = now + host.node.config.channel.heartbeat_interval;
      host.node.transport.send(
          get_replica(host.node.node_id, host.replica.get_leader_index()), kVerifiedPositionKind,
          to_bytes(VerifiedPosition{host.replica.get_view() + 1, *position_}), {});
    }
  }

 private:
  std::optional<HistoryPosition> position_;
  MonotonicTime send_time_;  // Of the next.
};

}  // namespace kestrel
