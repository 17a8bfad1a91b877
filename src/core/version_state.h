#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "core/node.h"
#include "core/result.h"
#include "core/rule_version.h"

namespace kestrel {

/// One process's knowledge of the cluster's RuleVersion.
///
/// A node starts with the version of its genesis. The active version first rises above that when a
/// sequencer replica applies the entry that activates it.
/// Every datagram carries its sender's active version, and the transport observes that before it
/// delivers the datagram. So no node gets input of a version that it does not know to be active.
class VersionState {
 public:
  explicit VersionState(RuleVersion newest = get_newest_rule_version())
      : newest_{newest}, permitted_{newest} {}

  // Any thread may call these.

  [[nodiscard]] RuleVersion get_newest_version() const { return newest_; }
  /// Never decreases within a process, and starts at kOldestRuleVersion.
  [[nodiscard]] RuleVersion get_active_version() const {
    return active_.load(std::memory_order_relaxed);
  }
  /// A datagram, a committed entry or a stored file shows that `version` has been activated.
  /// Returns false if this release is too old for it: the caller drops that input, and the process
  /// stops.
  [[nodiscard]] bool observe_version(RuleVersion version) {
    return version <= get_active_version() || raise_version(version);
  }
  [[nodiscard]] bool is_too_old() const {
    return required_.load(std::memory_order_relaxed) > newest_;
  }
  /// Fails if is_too_old().
  [[nodiscard]] Result<> check_release() const;

  // Only for the event loop's thread.

  /// The newest version to whose activation this node agrees.
  [[nodiscard]] RuleVersion get_permitted_version() const { return permitted_; }
  /// The nodes that must agree to an activation, including this one.
  [[nodiscard]] const std::vector<NodeId>& get_node_ids() const { return node_ids_; }
  void set_config(std::vector<NodeId> node_ids, RuleVersion max_version) {
    node_ids_ = std::move(node_ids);
    permitted_ = std::min(newest_, max_version);
  }

 private:
  bool raise_version(RuleVersion version);

  const RuleVersion newest_;
  std::atomic<RuleVersion> active_ = kOldestRuleVersion;
  std::atomic<RuleVersion> required_ = kOldestRuleVersion;  // The highest that was observed.
  RuleVersion permitted_;
  std::vector<NodeId> node_ids_;
};

/// From the sequencer's leader to every node, while it has a version to activate.
inline constexpr MessageKind kVersionRequestKind{252};
inline constexpr MessageKind kVersionReplyKind{253};

/// The payload of both kinds. Every release keeps this layout.
struct VersionPoll {
  std::uint64_t nonce = 0;  // Of the leader's process.
  std::uint32_t round_number = 0;
  RuleVersion permitted_version{};  // In a reply.
  std::array<std::uint8_t, 3> padding{};
};

/// The driver calls this for a datagram of kVersionRequestKind, so that every role answers.
void answer_version_request(const Datagram& request, const VersionState& versions,
                            Transport& transport);

}  // namespace kestrel
