#include "standby/copy_source.h"

#include <algorithm>

#include "replication/checkpoint_image.h"
#include "stream/server/journal_catalog.h"

namespace kestrel::standby {
namespace {

constexpr std::uint64_t kMaxReplySize = 64 << 20;

bool is_full(const ByteBuffer& reply, const CopyRequest& request) {
  return reply.size() > sizeof(ReplyHeader) + std::min(request.max_size, kMaxReplySize);
}

bool has_payload(const ByteBuffer& reply) { return reply.size() > sizeof(ReplyHeader); }

}  // namespace

Result<ByteBuffer> CopySource::serve_request(const CopyRequest& request, SourceStatus status) {
  ReplyHeader header{.status = status,
                     .trimmed_sequence = JournalCatalog::load_progress(disk_).trimmed_sequence,
                     .generation = genesis_.generation};
  ByteBuffer reply(sizeof(header));
  if (request.genesis_id != genesis_.id) {
    header.kind = ReplyKind::kOtherGenesis;
  } else if (!request.journal_range.is_empty()) {
    header.kind = ReplyKind::kEvents;
    KESTREL_RETURN_IF_ERROR(append_events(request, header, reply));
  } else if (const auto result = append_entries(request, reply); !result && !has_payload(reply)) {
    if (!log_ || log_->get_first_index() <= request.next_index) {
      return tl::unexpected{result.error()};
    }
    header.kind = ReplyKind::kCheckpoint;
    KESTREL_RETURN_IF_ERROR(append_checkpoint(request, reply));
  }
  // The standby verifies entries. It cannot verify a state or events, which a replica derives.
  if (!status.is_healthy &&
      (header.kind == ReplyKind::kCheckpoint || header.kind == ReplyKind::kEvents)) {
    return make_error("the replica is not healthy");
  }
  std::ranges::copy(to_bytes(header), reply.begin());
  return reply;
}

Result<> CopySource::append_entries(const CopyRequest& request, ByteBuffer& reply) {
  if (request.next_index == 0) {
    return make_error("next_index is 0; the first entry has index 1");
  }
  if (!log_) {
    auto log = CommittedLogReader::open(disk_);
    KESTREL_RETURN_IF_ERROR(log);
    log_ = std::move(*log);
  }
  log_->seek_to_index(request.next_index);
  while (!is_full(reply, request)) {
    const auto entry = log_->read_next_entry();
    KESTREL_RETURN_IF_ERROR(entry);
    if (!*entry) {
      break;
    }
    append_bytes(reply, log_->get_entry_bytes());
  }
  return {};
}

Result<> CopySource::append_checkpoint(const CopyRequest& request, ByteBuffer& reply) {
  const auto checkpoint = read_newest_checkpoint(disk_, replication::kStateCheckpointName,
                                                 replication::kCheckpointVersions);
  KESTREL_RETURN_IF_ERROR(checkpoint);
  if (!*checkpoint || (*checkpoint)->index < request.next_index) {
    return make_error("neither the log nor a checkpoint has index {}", request.next_index);
  }
  append_bytes(reply, (*checkpoint)->payload);
  return {};
}

Result<> CopySource::append_events(const CopyRequest& request, ReplyHeader& header,
                                   ByteBuffer& reply) {
  const SequenceRange range = request.journal_range;
  auto journal = TradeJournalReader::open(disk_, get_generation(range.last));
  KESTREL_RETURN_IF_ERROR(journal);
  const LostRanges lost_ranges = LostRanges::load(disk_);
  Sequence after = std::clamp(header.trimmed_sequence, range.after, range.last);
  while (after < range.last && !is_full(reply, request)) {
    if (const EventSpan events = journal->find_events(after + 1, range.last - after);
        !events.empty()) {
      append_block(events, reply);
      after = events.back().sequence;
    } else if (const auto lost_range = lost_ranges.find_range(after + 1)) {
      after = std::min(lost_range->last, range.last);
    } else {
      break;
    }
  }
  if (after == range.after) {
    return make_error("the trade journal lacks sequence {}", after + 1);
  }
  header.covered_sequence = after;
  return {};
}

}  // namespace kestrel::standby
