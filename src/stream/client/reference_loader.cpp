#include "stream/client/reference_loader.h"

#include <utility>

#include "stream/client/range_fetcher.h"

namespace kestrel {

ReferenceLoader::ReferenceLoader(const NodeContext& context, ReplicaSelector& selector)
    : transport_{context.transport},
      selector_{selector},
      malformed_count_{add_malformed_counter(context.metrics)} {}

void ReferenceLoader::start_load(Sequence after, Sequence min_sequence) {
  snapshot_ = ReferenceSnapshot{.sequence = after};
  min_sequence_ = std::max(after, min_sequence);
  deadline_ = MonotonicTime::min();
  attempt_count_ = 0;
}

std::optional<ReferenceSnapshot> ReferenceLoader::on_reply(const Datagram& datagram,
                                                           MonotonicTime now) {
  std::vector<StreamEvent> events;
  const auto header = decode_range_packet(datagram.payload, events);
  if (!header || datagram.source.role != Role::kSequencer) {
    malformed_count_.add();
    return std::nullopt;
  }
  timer_.on_reply(header->request_time, now);
  if (!snapshot_ || header->range.after != snapshot_->sequence ||
      header->last_sequence < min_sequence_) {
    return std::nullopt;
  }
  selector_.on_reply(datagram.source);
  snapshot_->events.insert(snapshot_->events.end(), events.begin(), events.end());
  snapshot_->sequence = header->range.last;
  if (snapshot_->sequence == header->last_sequence) {
    return std::exchange(snapshot_, std::nullopt);
  }
  // This page omits replaced events, so the next one must come from a replica that has the
  // replacements.
  min_sequence_ = header->last_sequence;
  deadline_ = now;
  attempt_count_ = 0;
  return std::nullopt;
}

void ReferenceLoader::on_poll(MonotonicTime now) {
  if (!snapshot_ || now < deadline_) {
    return;
  }
  transport_.send(selector_.select_replica(attempt_count_), MessageKind::kReferenceRequest,
                  to_bytes(ReferenceRequest{now, snapshot_->sequence, min_sequence_}), {});
  deadline_ = now + timer_.get_timeout(attempt_count_);
  ++attempt_count_;
}

}  // namespace kestrel
