#include "feed/archive_repair.h"

#include <spdlog/spdlog.h>

namespace kestrel::feed {

std::optional<ArchiveRepair::Request> ArchiveRepair::find_request(FeedStore& store) {
  if (const std::uint64_t day_number = store.get_next_position().day_number;
      day_number != day_number_) {
    *this = {};
    next_.day_number = day_number_ = day_number;
  }
  std::optional<FeedPosition> hole = store.find_hole(next_);
  if (!hole && next_.day_number == day_number_) {
    hole = store.find_hole({day_number_ - 1});
  }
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
  const bool is_filled = store.find_hole(request.position) != request.position;
  if (is_filled || ++peer_offset_ == kReplicaCount) {
    next_.message_number = is_filled ? next_.message_number + 1 : resume_number_;
    peer_offset_ = 1;
    resume_number_ = UINT64_MAX;
  }
}

}  // namespace kestrel::feed
