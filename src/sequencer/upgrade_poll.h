#pragma once

#include <optional>
#include <set>

#include "core/node_context.h"
#include "core/version_state.h"

namespace kestrel {

/// Finds the newest RuleVersion that every configured node permits. Only answers of one round count
/// together, so a node that has returned to its old release prevents an activation.
class UpgradePoll {
 public:
  static constexpr Duration kRoundDuration = 500ms;  // Exceeds the round trip to any node.

  explicit UpgradePoll(const NodeContext& context) : context_{context} {}

  /// Call it while this replica leads. It sends nothing unless this node permits a version above
  /// the active one.
  void poll(MonotonicTime now) {
    if (now >= round_end_time_) [[unlikely]] {
      start_round(now);
    }
  }
  /// Takes a datagram of kVersionReplyKind. Returns the version to activate, if there is one.
  [[nodiscard]] std::optional<RuleVersion> on_reply(const Datagram& reply, MonotonicTime now);

 private:
  void start_round(MonotonicTime now);

  const NodeContext context_;
  MonotonicTime round_end_time_;
  std::uint32_t round_number_ = 0;
  std::set<NodeId> unanswered_ids_;
  RuleVersion common_version_{};  // The lowest that this round's nodes permit.
};

}  // namespace kestrel
