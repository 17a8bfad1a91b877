#include "channel/channel_receiver.h"

#include <spdlog/spdlog.h>

#include <span>
#include <utility>

#include "replication/replica.h"
#include "wire/message_routes.h"
#include "wire/packed_trades.h"

namespace kestrel {
namespace {

constexpr std::uint64_t kAcksPerWindow = 16;  // Twice for each window that loss has reduced most.

}  // namespace

ChannelReceiver::ChannelReceiver(const NodeContext& context, SegmentRouter& router,
                                 const ChannelState& state, const MessageSizes& accepted_sizes)
    : router_{router},
      state_{state},
      accepted_sizes_{accepted_sizes},
      accepts_trades_{context.node_id.role == Role::kSequencer &&
                      accepted_sizes[to_underlying(MessageType::kTrade)] != 0},
      unknown_count_{add_unknown_counter(context.metrics)},
      max_messages_size_{Replica::get_max_command_size(context.config)},
      max_unacked_count_{context.config.channel.window_bytes / kNominalMessageSize /
                         kAcksPerWindow} {
  restart_session();
}

Metric& ChannelReceiver::add_unknown_counter(Metrics& metrics) {
  return metrics.add_counter("channel_unknown_messages_total",
                             "Segments dropped for a message that this node does not accept");
}

void ChannelReceiver::restart_session() {
  has_logged_unknown_message_ = false;
  accepted_count_ = state_.received_count;
  acked_count_ = state_.received_count;
  ack_deadline_ = MonotonicTime::max();
  last_kept_count_ = 0;
  reorder_buffer_ = {};
}

void ChannelReceiver::answer_probe(const Path& path, const Probe& probe, Ack ack) {
  if (probe.number == 0) {
    return;
  }
  if (probe.confirmation.session == state_.session && state_.is_open()) {
    reorder_buffer_.request_all_gaps(accepted_count_, probe.sent_count);
  }
  ack.probe_number = probe.number;
  send_ack_on_path(path, ack, std::as_bytes(std::span{reorder_buffer_.get_requested_gaps()}));
  reorder_buffer_.clear_requested_gaps();
}

void ChannelReceiver::send_ack(const Ack& ack) {
  send_ack_on_path(path_, ack, std::as_bytes(std::span{reorder_buffer_.get_requested_gaps()}));
  reorder_buffer_.clear_requested_gaps();
  acked_count_ = state_.received_count;
  ack_deadline_ = MonotonicTime::max();
}

std::optional<MessageBatch> ChannelReceiver::decode_batch(Bytes segment, NodeId sender) {
  const auto header = load_value<DataHeader>(segment);
  const Bytes body = segment.subspan(sizeof(header));
  const std::size_t marks_size = header.mark_count * sizeof(TimeMark);
  const auto distance = static_cast<std::int32_t>(header.previous_count - accepted_count_);
  if (header.session != static_cast<std::uint16_t>(state_.session) || !state_.is_open() ||
      marks_size >= body.size() || body.size() > max_messages_size_ ||
      static_cast<std::int64_t>(accepted_count_) + distance < 0) [[unlikely]] {
    return std::nullopt;
  }
  MessageBatch batch{.time = header.time,
                     .marks = body.first(marks_size),
                     .messages = body.subspan(marks_size),
                     .previous_count = accepted_count_ + distance,
                     .last_count = accepted_count_ + distance};
  for (Bytes remainder = batch.messages; !remainder.empty();) {
    const std::size_t size = consume_known_message(remainder, accepted_sizes_).size();
    if (size == 0) [[unlikely]] {
      if (count_packed_trades(batch)) {
        break;
      }
      report_unknown_message(remainder, sender);
      return std::nullopt;
    }
    batch.duplicate_size += ++batch.last_count <= accepted_count_ ? size : 0;
  }
  return batch.last_count > accepted_count_ ? std::optional{batch} : std::nullopt;
}

bool ChannelReceiver::count_packed_trades(MessageBatch& batch) {
  const auto trades = parse_packed_trades(batch.messages);
  if (!trades || !accepts_trades_) {
    return false;
  }
  batch.last_count += trades->get_row_count();
  if (batch.previous_count < accepted_count_ && accepted_count_ < batch.last_count) {
    new_trades_.assign(1, kPackedTradesMarker);
    trades->append_suffix(accepted_count_ - batch.previous_count, new_trades_);
    batch.messages = new_trades_;
  }
  return true;
}

[[gnu::cold]] void ChannelReceiver::report_unknown_message(Bytes messages, NodeId sender) {
  unknown_count_.add();
  if (!std::exchange(has_logged_unknown_message_, true)) {
    spdlog::error(
        "{} sent {}, which this release does not accept; its later messages wait behind it",
        format_node_name(sender), describe_unknown_message(messages));
  }
}

void ChannelReceiver::send_ack_on_path(Path path, Ack ack, Bytes gaps) {
  path.is_reversed = true;
  ack.session = state_.session;
  ack.nonce = state_.nonce;
  ack.received_count = state_.received_count;
  router_.send_segment(path, to_bytes(ack), gaps);
}

}  // namespace kestrel
