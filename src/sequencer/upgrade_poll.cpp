#include "sequencer/upgrade_poll.h"

#include <algorithm>

namespace kestrel {

void UpgradePoll::start_round(MonotonicTime now) {
  const VersionState& versions = *context_.versions;
  round_end_time_ = now + kRoundDuration;
  unanswered_ids_.clear();
  common_version_ = versions.get_permitted_version();
  if (common_version_ <= versions.get_active_version()) {
    return;
  }
  const VersionPoll request{.nonce = context_.nonce, .round_number = ++round_number_};
  for (const NodeId node_id : versions.get_node_ids()) {
    if (node_id != context_.node_id) {
      unanswered_ids_.insert(node_id);
      context_.transport.send(node_id, kVersionRequestKind, to_bytes(request), {});
    }
  }
}

std::optional<RuleVersion> UpgradePoll::on_reply(const Datagram& reply, MonotonicTime now) {
  Bytes payload = reply.payload;
  const auto answer = consume_value<VersionPoll>(payload);
  if (!answer || answer->nonce != context_.nonce || answer->round_number != round_number_ ||
      now >= round_end_time_ || unanswered_ids_.erase(reply.source) == 0) {
    return std::nullopt;
  }
  common_version_ = std::min(common_version_, answer->permitted_version);
  const bool is_agreed =
      unanswered_ids_.empty() && common_version_ > context_.versions->get_active_version();
  return is_agreed ? std::optional{common_version_} : std::nullopt;
}

}  // namespace kestrel
