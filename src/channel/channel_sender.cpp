#include "channel/channel_sender.h"

#include <algorithm>

#include "channel/channel_receiver.h"
#include "replication/replica.h"
#include "wire/packed_trades.h"

namespace kestrel {
namespace {

constexpr std::size_t kMaxSegmentsPerFlush = 32;

// A confirmation costs a group one log entry. Fewer messages than this wait for the heartbeat.
constexpr std::uint64_t kMinConfirmationCount = 256;
// A client confirms this many without delay, because an engine's pages wait for that.
constexpr std::uint64_t kUrgentConfirmationCount = 768;

}  // namespace

ChannelSender::ChannelSender(const NodeContext& context, SegmentRouter& router, NodeId peer,
                             const ChannelState& state)
    : router_{router},
      state_{state},
      paths_{context, router, peer},
      urgency_{is_replicated(context.node_id.role) ? Urgency::kResponse : Urgency::kCritical},
      has_time_marks_{peer.role == Role::kGateway},
      sends_trades_{context.node_id.role == Role::kEngine && peer.role == Role::kSequencer},
      max_body_size_{
          std::min(Replica::get_max_command_size(context.config),
                   context.config.get_max_payload_size() - sizeof(Path) - sizeof(DataHeader))},
      window_{context.config.channel.window_bytes},
      resent_count_{add_resent_counter(context.metrics)} {
  restart_session();
}

Metric& ChannelSender::add_resent_counter(Metrics& metrics) {
  return metrics.add_counter("channel_resent_messages_total",
                             "Messages that a channel sent again on request");
}

bool ChannelSender::send_messages(std::uint64_t sendable_count, MonotonicTime now) {
  if (session_ != state_.session || nonce_ != state_.nonce) [[unlikely]] {
    restart_session();
  }
  if (state_.received_count >= confirmed_count_ + kMinConfirmationCount) {
    const bool is_urgent = urgency_ == Urgency::kCritical &&
                           state_.received_count >= confirmed_count_ + kUrgentConfirmationCount;
    confirmation_deadline_ = std::min(confirmation_deadline_, is_urgent ? now : now + kAckDelay);
  }
  acked_count_ = std::max(acked_count_, state_.outbound.get_begin_count());
  sent_count_ = std::max(sent_count_, acked_count_);
  const std::uint64_t last_count = std::min(sendable_count, get_window_end());
  if (sent_count_ >= last_count) {
    return true;
  }
  if (!router_.is_path_ready(paths_.get_path(), urgency_)) {
    return false;
  }
  for (std::size_t index = 0; index < kMaxSegmentsPerFlush && sent_count_ < last_count; ++index) {
    sent_count_ = send_segment(sent_count_, last_count);
  }
  paths_.expect_progress(now);
  return sent_count_ == last_count;
}

void ChannelSender::send_probe(std::uint64_t opening_nonce, HistoryPosition own_position,
                               MonotonicTime now) {
  const Probe probe{.opening_nonce = opening_nonce,
                    .sent_count = sent_count_,
                    .confirmation = {.session = state_.session,
                                     .received_count = state_.received_count,
                                     .discarded_count = state_.outbound.get_begin_count(),
                                     .v1_received_offset = state_.v1_received_offset,
                                     .seen_position = state_.seen_position,
                                     .own_position = own_position}};
  if (now >= paths_.get_probe_deadline()) {
    paths_.send_probe(probe, now);
  } else {
    router_.send_segment(paths_.get_path(), to_bytes(probe), {});
  }
  confirmed_count_ = state_.received_count;
  confirmation_deadline_ = MonotonicTime::max();
}

bool ChannelSender::on_ack(const Segment& segment, MonotonicTime now) {
  const auto ack = load_value<Ack>(segment.bytes);
  if (!paths_.on_ack(segment.path, ack, now)) {
    return false;
  }
  if (session_ != state_.session || ack.session != session_ || ack.nonce != nonce_ ||
      !state_.is_open()) {
    return true;
  }
  const bool has_progress = ack.received_count > acked_count_;
  if (has_progress) {
    window_.on_progress((ack.received_count - acked_count_) * kNominalMessageSize);
    acked_count_ = ack.received_count;
  }
  if (acked_count_ >= sent_count_ || has_progress) {
    paths_.on_progress(acked_count_ >= sent_count_, now);
  }
  // A probe that preceded the newest repair still reports the gaps that the repair fills.
  const Bytes gaps = segment.bytes.subspan(sizeof(Ack));
  if (!gaps.empty() && (ack.probe_number == 0 || ack.probe_number > repair_probe_number_)) {
    repair_probe_number_ = ack.probe_number == 0 ? repair_probe_number_ : paths_.get_probe_number();
    repair_gaps(gaps);
  }
  return true;
}

void ChannelSender::restart_session() {
  session_ = state_.session;
  nonce_ = state_.nonce;
  acked_count_ = state_.outbound.get_begin_count();
  sent_count_ = acked_count_;
  loss_count_ = 0;
  confirmed_count_ = state_.received_count;
  paths_.request_probe();
}

void ChannelSender::repair_gaps(Bytes gaps) {
  if (acked_count_ >= loss_count_) {
    window_.on_loss();
    loss_count_ = sent_count_;
  }
  const MessageQueue& queue = state_.outbound;
  while (const auto gap = consume_value<replication::Gap>(gaps)) {
    const std::uint64_t first = std::max({gap->previous, acked_count_, queue.get_begin_count()});
    const std::uint64_t last =
        std::min({gap->last, sent_count_, queue.get_end_count(), get_window_end()});
    for (std::uint64_t count = first; count < last;) {
      count = send_segment(count, last);
    }
    resent_count_.add(std::max(first, last) - first);
    if (gap->last >= sent_count_) {  // The reduced window limits the rest of a lost tail.
      sent_count_ = std::min(sent_count_, std::max(first, last));
    }
  }
}

std::uint64_t ChannelSender::get_window_end() const {
  return acked_count_ + window_.get_bytes() / kNominalMessageSize;
}

std::uint64_t ChannelSender::send_segment(std::uint64_t previous_count, std::uint64_t last_count) {
  if (sends_trades_) [[unlikely]] {
    if (const std::uint64_t count = send_packed_trades(previous_count, last_count);
        count > previous_count) {
      return count;
    }
  }
  const MessageRun run = state_.outbound.read_messages(previous_count, last_count, max_body_size_);
  DataHeader header = make_header(previous_count, run.times.front());
  if (!has_time_marks_ || run.times.front() == run.times.back()) {
    router_.send_segment(paths_.get_path(), to_bytes(header), run.bytes);
    return previous_count + run.get_count();
  }
  buffer_.resize(sizeof(header));
  const std::size_t count = append_time_marks(run);
  header.mark_count = (buffer_.size() - sizeof(header)) / sizeof(TimeMark);
  std::ranges::copy(to_bytes(header), buffer_.begin());
  router_.send_segment(paths_.get_path(), buffer_, run.bytes.first(run.get_prefix_size(count)));
  return previous_count + count;
}

std::uint64_t ChannelSender::send_packed_trades(std::uint64_t previous_count,
                                                std::uint64_t last_count) {
  constexpr std::size_t kMaxPackingRatio = 3;
  const MessageRun run =
      state_.outbound.read_messages(previous_count, last_count, kMaxPackingRatio * max_body_size_);
  const std::size_t count = pack_trades(run.bytes, max_body_size_, buffer_);
  if (count > 0) {
    router_.send_segment(paths_.get_path(),
                         to_bytes(make_header(previous_count, run.times.front())), buffer_);
  }
  return previous_count + count;
}

inline DataHeader ChannelSender::make_header(std::uint64_t previous_count, WallTime time) const {
  return {.session = static_cast<std::uint16_t>(session_),
          .previous_count = static_cast<std::uint32_t>(previous_count),
          .time = time};
}

std::size_t ChannelSender::append_time_marks(const MessageRun& run) {
  std::size_t mark_count = 0;
  for (std::size_t index = 1; index < run.get_count(); ++index) {
    const bool needs_mark = run.times[index] != run.times[index - 1];
    const auto delay_ns = static_cast<std::uint64_t>((run.times[index] - run.times[0]).count());
    mark_count += needs_mark ? 1 : 0;
    if (mark_count > UINT8_MAX || delay_ns > UINT32_MAX ||
        mark_count * sizeof(TimeMark) + run.get_prefix_size(index + 1) > max_body_size_) {
      return index;
    }
    if (needs_mark) {
      append_value(buffer_, TimeMark{static_cast<std::uint32_t>(run.get_prefix_size(index)),
                                     static_cast<std::uint32_t>(delay_ns)});
    }
  }
  return run.get_count();
}

}  // namespace kestrel
