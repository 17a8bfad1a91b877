#include "feed/archive_repair.h"

#include <spdlog/spdlog.h>

namespace kestrel::feed {

std::optional<ArchiveRepair::Request> ArchiveRepair::find_request(const FeedStore& store) {
  if (next_.day_number != store.get_next_position().day_number) {
    *this = {};
  }
  const std::optional<FeedPosition> hole = store.find_hole(next_.message_number);
  if (!hole) {
    *this = {};
    return std::nullopt;
  }
  next_ = *hole;
  return Request{peer_offset_, *hole};
}

void ArchiveRepair::on_reply(FeedStore& store, const Request& request, Bytes reply) {
  if (!reply.empty()) {
    if (const auto end_number = store.import_chunk(reply); !end_number) {
      spdlog::warn("cannot use a peer's feed messages: {}", end_number.error().message);
    } else if (*end_number > request.position.message_number) {
      resume_number_ = std::min(resume_number_, *end_number);
    }
  }
  const bool is_filled = store.find_hole(request.position.message_number) != request.position;
  if (is_filled || ++peer_offset_ == kReplicaCount) {
    next_.message_number = is_filled ? next_.message_number + 1 : resume_number_;
    peer_offset_ = 1;
    resume_number_ = UINT64_MAX;
  }
}

}  // namespace kestrel::feed
