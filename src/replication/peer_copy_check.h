#pragma once

#include <array>
#include <optional>

#include "replication/replicated_log.h"

namespace kestrel::replication {

/// Used by a starting replica that would lose entries through a failed read. The error may be
/// transient, and may affect every replica, so the replica writes nothing until a read succeeds or
/// the peers provably have every committed entry. Without that proof it could not vote again
/// anyway.
class PeerCopyCheck {
 public:
  PeerCopyCheck(GroupContext& group, const DurableState& state, const ReplicatedLog& log)
      : group_{group}, state_{state}, log_{log} {}

  void request_statuses() const;
  void on_status(std::uint8_t peer_index, const Status& status);
  /// Returns whether the group keeps every commit with only the readable part of this storage.
  [[nodiscard]] bool can_discard_unreadable_data() const;

 private:
  [[nodiscard]] Status make_status() const;

  GroupContext& group_;
  const DurableState& state_;
  const ReplicatedLog& log_;
  std::array<std::optional<Status>, kReplicaCount> statuses_;  // Sent after this process started.
};

}  // namespace kestrel::replication
