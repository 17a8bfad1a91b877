#include "stream/client/range_fetcher.h"

#include <algorithm>
#include <tuple>

#include "stream/send_array.h"

namespace kestrel {
namespace {

constexpr std::size_t kWindowSize = 32;
constexpr Duration kAvoidanceDuration = 500ms;

/// A window of small requests is about 1 MiB of replies: 8 million events a second at a 2 ms round
/// trip. An account service can fetch the whole stream, and a partition is sparse.
std::uint64_t compute_request_size(const NodeContext& context) {
  constexpr std::size_t kSmallRequestSize = 512;
  if (is_partitioned(context.config, context.node_id)) {
    return kMaxRetransmitCount;
  }
  const bool is_service = context.node_id.role == Role::kAccountService;
  return compute_burst_event_count(context.config,
                                   is_service ? kMaxRetransmitCount : kSmallRequestSize);
}

/// Only a gateway holds orders for a reply. Other requests have a lower priority at the replica.
Duration get_timeout_margin(NodeId node_id) { return node_id.role == Role::kGateway ? 200us : 5ms; }

}  // namespace

std::size_t compute_burst_event_count(const ClusterConfig& config, std::size_t max_count) {
  const std::size_t capacity = get_array_capacity<RangeHeader, StreamEvent>(config);
  return std::max(capacity, max_count / capacity * capacity);
}

Metric& add_malformed_counter(Metrics& metrics) {
  return metrics.add_counter("stream_malformed_total", "Stream datagrams that failed to decode");
}

RangeFetcher::RangeFetcher(const NodeContext& context, Sequence after, EventHandler handler,
                           AccountFilter accounts)
    : transport_{context.transport},
      handler_{std::move(handler)},
      accounts_{accounts},
      is_bulk_reader_{context.node_id.role == Role::kAccountService ||
                      context.node_id.role == Role::kTool},
      is_gateway_{context.node_id.role == Role::kGateway},
      request_size_{accounts.selects_all() ? compute_request_size(context) : kMaxRetransmitCount},
      delivered_sequence_{after},
      last_sequence_{after},
      selector_{context.node_id},
      timer_{get_timeout_margin(context.node_id)},
      // At the default growth, a service's window would need 128 round trips to undo one halving.
      window_{kWindowSize * request_size_ * sizeof(StreamEvent),
              is_bulk_reader_ ? request_size_ * sizeof(StreamEvent)
                              : CongestionWindow::kDefaultGrowthBytes},
      // A gateway's orders wait for its repair, and its early retries do not indicate congestion.
      reduction_time_{is_gateway_ ? MonotonicTime::max() : MonotonicTime::min()},
      request_count_{
          context.metrics.add_counter("stream_repair_requests_total", "Retransmit requests sent")},
      retry_count_{context.metrics.add_counter("stream_repair_retries_total",
                                               "Retransmit requests that repeated an earlier one")},
      refusal_count_{context.metrics.add_counter("stream_repair_refusals_total",
                                                 "Replies that a replica lacks the range")},
      duplicate_count_{context.metrics.add_counter("stream_duplicate_packets_total",
                                                   "Stream packets without a new sequence")},
      overflow_count_{context.metrics.add_counter(
          "stream_buffer_overflows_total", "Out-of-order packets discarded by a full buffer")},
      malformed_count_{add_malformed_counter(context.metrics)} {}

void RangeFetcher::extend_range(Sequence last) {
  if (last <= last_sequence_) {
    return;
  }
  Gap gap{.after = last_sequence_};
  const auto adjacent = gaps_.find(last_sequence_);
  if (adjacent != gaps_.end() && adjacent->second.attempt_count == 0) {
    gap = adjacent->second;
    gaps_.erase(adjacent);
  }
  gaps_.emplace(last, gap);
  last_sequence_ = last;
}

void RangeFetcher::skip_through(Sequence sequence) {
  if (sequence <= delivered_sequence_) {
    return;
  }
  extend_range(sequence);
  close_gaps({delivered_sequence_, sequence});
  delivered_sequence_ = sequence;
  while (!packets_.empty() && packets_.begin()->second.last <= sequence) {
    take_first_packet();
  }
}

void RangeFetcher::add_events(SequenceRange range, EventSpan events) {
  if (range.is_empty()) {
    extend_range(range.last);
    return;
  }
  if (range.after == last_sequence_ && !has_gap()) [[likely]] {
    last_sequence_ = range.last;
    delivered_sequence_ = range.last;
    handler_(events, range.last);
    return;
  }
  extend_range(range.last);
  if (buffered_count_ >= kMaxBufferedEventCount && range.after >= get_repair_limit()) {
    overflow_count_.add();
  } else if (!close_gaps(range)) {
    duplicate_count_.add();
  } else if (range.after > delivered_sequence_) {
    packets_.emplace(range.after, Packet{range.last, {events.begin(), events.end()}});
    buffered_count_ += events.size() + 1;
  } else {
    deliver_events(events, range.last);
    deliver_buffered_events();
  }
}

std::optional<RangeHeader> RangeFetcher::on_datagram(const Datagram& datagram, MonotonicTime now) {
  if (datagram.kind != MessageKind::kRetransmitReply || datagram.source.role != Role::kSequencer ||
      datagram.source.replica_index >= kReplicaCount) {
    return std::nullopt;
  }
  const auto header = decode_range_packet(datagram.payload, reply_events_);
  if (!header) {
    malformed_count_.add();
    return std::nullopt;
  }
  timer_.on_reply(header->request_time, now);
  if (header->status != RangeStatus::kOk) {
    on_refusal(datagram.source, *header, now);
  } else if (!header->range.is_empty()) {
    selector_.on_reply(datagram.source);
    update_replica_state(replicas_[datagram.source.replica_index], *header, now);
    // The window counts the requested sequences, of which a filter may select few.
    window_.on_progress(sizeof(RangeHeader) + header->range.get_count() * sizeof(StreamEvent));
    add_events(header->range, reply_events_);
  }
  return header;
}

bool RangeFetcher::is_gap_unfillable() const {
  if (gaps_.empty()) {
    return false;
  }
  const Gap& gap = gaps_.begin()->second;
  return gap.was_refused && gap.attempt_count > kMaxRefusedAttemptCount;
}

/// Removes `range` from the gaps. Returns whether it overlapped one.
bool RangeFetcher::close_gaps(SequenceRange range) {
  bool has_overlap = false;
  auto entry = gaps_.upper_bound(range.after);
  while (entry != gaps_.end() && entry->second.after < range.last) {
    has_overlap = true;
    if (entry->second.after < range.after) {
      gaps_.emplace_hint(entry, range.after, entry->second);
    }
    if (entry->first > range.last) {
      entry->second.after = range.last;
    } else {
      entry = gaps_.erase(entry);
    }
  }
  return has_overlap;
}

RangeFetcher::Packet RangeFetcher::take_first_packet() {
  Packet packet = std::move(packets_.extract(packets_.begin()).mapped());
  buffered_count_ -= packet.events.size() + 1;
  return packet;
}

void RangeFetcher::deliver_events(EventSpan events, Sequence last) {
  if (last > delivered_sequence_) {
    const EventSpan new_events = get_events_after(events, delivered_sequence_);
    delivered_sequence_ = last;
    handler_(new_events, last);
  }
}

void RangeFetcher::deliver_buffered_events() {
  while (!packets_.empty() && packets_.begin()->first <= delivered_sequence_) {
    const Packet packet = take_first_packet();
    deliver_events(packet.events, packet.last);
  }
}

/// A lagging backup answers each request once it has the events, so no timeout occurs and an
/// account service would inherit its lag.
void RangeFetcher::update_replica_state(ReplicaState& state, const RangeHeader& header,
                                        MonotonicTime now) const {
  const std::uint64_t window_count = kWindowSize * request_size_;
  const bool is_lagging = header.last_sequence + window_count < last_sequence_ &&
                          header.last_sequence < header.range.last + window_count;
  state.newest_reply = std::max(state.newest_reply, {header.request_time, header.range.last});
  state.reply_time = now;
  state.silence_end = {};
  state.lag_end = is_lagging ? now + kAvoidanceDuration : MonotonicTime{};
}

void RangeFetcher::on_refusal(NodeId replica, const RangeHeader& header, MonotonicTime now) {
  refusal_count_.add();
  if (const Sequence next = delivered_sequence_ + 1; header.range.contains(next)) {
    refusals_ = std::exchange(refused_sequence_, next) == next ? refusals_ : RefusalTracker{};
    refusals_.on_refusal(replica, header.status, now);
  }
  if (header.status == RangeStatus::kTrimmed) {
    trimmed_sequence_ = std::max(trimmed_sequence_, header.range.last);
  } else if (header.status == RangeStatus::kLost &&
             header.range.contains(delivered_sequence_ + 1)) {
    lost_range_ = header.range;
  }
  const auto entry = gaps_.upper_bound(header.range.after);
  if (entry == gaps_.end() || entry->second.after > header.range.after) {
    return;
  }
  Gap& gap = entry->second;
  gap.was_refused = true;
  if (gap.request_time == header.request_time && gap.attempt_count <= kMaxRefusedAttemptCount) {
    gap.deadline = now;
  }
}

/// A short stall of the replica, its disk or the link would repeat every request in flight, and so
/// lengthen the queue that they wait in. A retry before kMaxTimeout therefore needs a later reply
/// that indicates a loss, as in TCP's RACK. That holds for a service with a backlog, and for
/// gateways, which all get the same gap at once. A gateway probes with one request's worth of
/// sequences, and repeats the rest once another replica has answered.
bool RangeFetcher::is_request_due(const Gap& gap, Sequence last, MonotonicTime now) const {
  if (now < gap.deadline) {
    return false;
  }
  if (gap.attempt_count == 0 || gap.was_refused || has_later_reply(gap, last) ||
      now - gap.request_time >= RetryTimer::kMaxTimeout) {
    return true;
  }
  if (!is_gateway_) {
    return !has_bulk_backlog();
  }
  const ReplicaState& replica = replicas_[gap.replica_index];
  const bool is_working = now - replica.reply_time < timer_.get_timeout();
  const bool is_overtaken = std::ranges::any_of(replicas_, [&](const ReplicaState& other) {
    return other.newest_reply.first > gap.request_time;
  });
  return last - delivered_sequence_ <= request_size_ || (is_overtaken && !is_working);
}

/// An account service with a backlog uses both backups, because one path may carry less than the
/// stream. Selecting the fewest requests in flight gives the faster path more of them.
NodeId RangeFetcher::select_destination(const Gap& gap, MonotonicTime now) const {
  const NodeId replica = selector_.select_replica(gap.attempt_count);
  if (!has_bulk_backlog() || replica == selector_.get_leader()) {
    return replica;
  }
  const auto compute_rank = [&](NodeId backup) {
    const std::uint8_t index = backup.replica_index;
    const auto request_count =
        std::count_if(gaps_.begin(), std::next(gaps_.begin(), std::min(gaps_.size(), kWindowSize)),
                      [&](const auto& entry) { return entry.second.replica_index == index; });
    return std::tuple{index == gap.replica_index, now < replicas_[index].silence_end,
                      now < replicas_[index].lag_end, request_count};
  };
  return std::ranges::min({selector_.select_replica(0), selector_.select_replica(1)}, {},
                          compute_rank);
}

void RangeFetcher::send_requests(MonotonicTime now) {
  auto entry = gaps_.begin();
  std::size_t byte_count = 0;
  for (std::size_t count = 0;
       count < kWindowSize && byte_count < window_.get_bytes() && entry != gaps_.end();
       ++count, ++entry) {
    const Sequence after = entry->second.after;
    byte_count += std::min(entry->first - after, request_size_) * sizeof(StreamEvent);
    if (after >= get_repair_limit() || !is_request_due(entry->second, entry->first, now)) {
      continue;
    }
    if (entry->first - after > request_size_) {
      entry->second.after = after + request_size_;
      entry = gaps_.emplace_hint(entry, after + request_size_, Gap{.after = after});
    }
    send_request(entry->second, entry->first, now);
  }
}

void RangeFetcher::send_request(Gap& gap, Sequence last, MonotonicTime now) {
  if (gap.attempt_count > 0 && !has_later_reply(gap, last)) {
    replicas_[gap.replica_index].silence_end = now + kAvoidanceDuration;
  }
  const NodeId destination = select_destination(gap, now);
  gap.replica_index = destination.replica_index;
  transport_.send(destination, MessageKind::kRetransmitRequest,
                  to_bytes(RetransmitRequest{
                      .request_time = now, .range = {gap.after, last}, .accounts = accounts_}),
                  {});
  request_count_.add();
  retry_count_.add(gap.attempt_count > 0 ? 1 : 0);
  if (gap.attempt_count > 0 && !gap.was_refused && now >= reduction_time_) {
    window_.on_loss();
    reduction_time_ = now + timer_.get_timeout();
  }
  gap.request_time = now;
  gap.deadline = now + timer_.get_timeout(gap.attempt_count);
  ++gap.attempt_count;
}

/// Replies below this sequence are buffered even when the buffer is full, and no others are asked
/// for. That bounds memory while one gap stays open, and a full buffer never blocks repair.
Sequence RangeFetcher::get_repair_limit() const {
  return delivered_sequence_ + 4 * kWindowSize * request_size_;
}

}  // namespace kestrel
