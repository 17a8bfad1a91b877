#pragma once

#include <array>
#include <map>
#include <optional>

#include "replication/group_context.h"
#include "replication/messages.h"

namespace kestrel::replication {

/// Exchanges and compares the hashes of checkpoints that replicas took at equal indexes.
class DigestChecker {
 public:
  explicit DigestChecker(GroupContext& group) : group_{group} {}

  /// `replica_index` is this replica or a peer.
  void on_digest(std::uint8_t replica_index, const Digest& digest);
  void poll();

  /// Returns an index at which both peers agree with each other and not with this replica.
  [[nodiscard]] std::optional<std::uint64_t> get_diverged_index() const { return diverged_index_; }

 private:
  using Hashes = std::array<std::optional<std::uint64_t>, kReplicaCount>;

  void compare_with_peer(std::uint64_t index, const Hashes& hashes, std::uint8_t peer_index);

  GroupContext& group_;
  std::map<std::uint64_t, Hashes> hashes_by_index_;
  std::optional<Digest> newest_digest_;
  Duration next_send_time_{};
  std::optional<std::uint64_t> diverged_index_;
};

}  // namespace kestrel::replication
