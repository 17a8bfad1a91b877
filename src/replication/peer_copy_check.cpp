#include "replication/peer_copy_check.h"

#include <algorithm>

#include "replication/restart_rule.h"

namespace kestrel::replication {

void PeerCopyCheck::request_statuses() const {
  // Without an echoed nonce this is neither a vote nor a recovery response.
  Status request = make_status();
  request.is_request = true;
  group_.broadcast_message(request);
}

void PeerCopyCheck::on_status(std::uint8_t peer_index, const Status& status) {
  if (status.echoed_nonce == group_.node.nonce) {
    statuses_[peer_index] = status;
  }
  // Only another PeerCopyCheck gets an answer: an election must not use a status that may improve.
  if (status.is_request && status.role == ReplicaRole::kStopped) {
    Status reply = make_status();
    reply.echoed_nonce = status.nonce;
    group_.send_message(peer_index, reply);
  }
}

bool PeerCopyCheck::can_discard_unreadable_data() const {
  GroupStatus statuses;
  statuses[group_.replica_index] = make_status();
  for (const std::uint8_t peer_index : group_.peer_indexes) {
    if (!statuses_[peer_index]) {
      return false;
    }
    statuses[peer_index] = *statuses_[peer_index];
  }
  // Nothing commits until all three have left view 0. An empty disk proves nothing about that.
  const bool is_new_group =
      std::ranges::max(statuses, {}, &Status::view).view == 0 &&
      (state_.has_loaded_file() || !log_.has_corruption() ||
       std::ranges::count(statuses, Integrity::kEmpty, &Status::integrity) < kReplicaCount);
  return is_new_group || check_group_restart(statuses).has_value();
}

Status PeerCopyCheck::make_status() const {
  return {.role = ReplicaRole::kStopped,
          .integrity = state_.get_integrity(),
          .view = state_.get_view(),
          .nonce = group_.node.nonce,
          .voter_view = state_.get_voter_view(),
          .send_time = group_.now.monotonic,
          .last_position = log_.get_last_position()};
}

}  // namespace kestrel::replication
