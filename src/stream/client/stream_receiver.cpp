#include "stream/client/stream_receiver.h"

#include "wire/mold.h"

namespace kestrel {
namespace {

constexpr Duration kProbeInterval = 2ms;
constexpr Duration kSubscriptionInterval = 50ms;

}  // namespace

StreamReceiver::StreamReceiver(const NodeContext& context, RangeFetcher::EventHandler handler)
    : fetcher_{context, get_base_sequence(context.genesis), std::move(handler)},
      config_{context.config.stream},
      is_gateway_{context.node_id.role == Role::kGateway},
      generation_range_{get_base_sequence(context.genesis),
                        get_base_sequence(context.genesis) + (get_generation_base(1) - 1)},
      subscription_time_{is_partitioned(context.config, context.node_id) ? MonotonicTime::min()
                                                                         : MonotonicTime::max()},
      gap_count_{context.metrics.add_counter("stream_gaps_total", "Gaps in the live stream")},
      silence_count_{context.metrics.add_counter(
          "stream_silences_total", "Times that the stream resumed after silence_timeout")},
      malformed_count_{add_malformed_counter(context.metrics)},
      sequence_gauge_{context.metrics.add_gauge("stream_applied_sequence",
                                                "The stream is applied through this sequence")},
      lag_gauge_{context.metrics.add_gauge("stream_lag_events",
                                           "Events that are known to exist but not applied")} {}

void StreamReceiver::on_datagram(const Datagram& datagram, MonotonicTime now) {
  if (datagram.kind == MessageKind::kStream && datagram.source.role == Role::kSequencer) {
    on_live_packet(datagram, now);
  } else {
    on_reply(datagram, now);
  }
}

void StreamReceiver::on_poll(MonotonicTime now) {
  fetcher_.on_poll(now);
  if (is_probing_ && now >= probe_deadline_) [[unlikely]] {
    fetcher_.request_last_sequence(fetcher_.get_selector().get_leader(), now);
    probe_deadline_ = now + kProbeInterval;
  }
  if (now >= subscription_time_) [[unlikely]] {
    renew_subscription(now);
  }
  sequence_gauge_.set(to_underlying(fetcher_.get_delivered_sequence()));
  lag_gauge_.set(fetcher_.get_lag());
}

void StreamReceiver::on_live_packet(const Datagram& datagram, MonotonicTime now) {
  const auto range = decode_live_packet(datagram.payload);
  if (!range || range->after < generation_range_.after || range->last > generation_range_.last) {
    malformed_count_.add();
    return;
  }
  // A delayed packet, or a deposed leader's heartbeat, does not show that the stream is alive.
  if (range->last >= fetcher_.get_last_sequence()) {
    if (now >= silence_deadline_ && has_received_from_leader()) [[unlikely]] {
      silence_count_.add();
      is_probing_ = is_gateway_;
      probe_start_time_ = now;
    }
    silence_deadline_ = now + config_.silence_timeout;
    fetcher_.get_selector().set_leader(datagram.source);
  }
  const bool is_announcement = !is_gateway_ && config_.fanout == StreamFanout::kPartitioned;
  if (range->after > fetcher_.get_last_sequence() && !is_announcement) [[unlikely]] {
    gap_count_.add();
  }
  const bool is_heartbeat = events_.size() <= 1 && range->last == fetcher_.get_delivered_sequence();
  if (!is_heartbeat) {
    fetcher_.add_events(*range, events_);
  }
}

void StreamReceiver::on_reply(const Datagram& datagram, MonotonicTime now) {
  const auto header = fetcher_.on_datagram(datagram, now);
  if (!is_probing_ || !header || datagram.source != fetcher_.get_selector().get_leader()) {
    return;
  }
  if (header->request_time >= std::max(probe_start_time_, now - config_.silence_timeout)) {
    fetcher_.extend_range(header->last_sequence);
    is_probing_ = false;
  }
}

/// A partitioned publisher sends to the gateways that have sent it a request, and any replica can
/// become the publisher.
void StreamReceiver::renew_subscription(MonotonicTime now) {
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    fetcher_.request_last_sequence(make_sequencer_node(index), now);
  }
  subscription_time_ = now + kSubscriptionInterval;
}

std::optional<SequenceRange> StreamReceiver::decode_live_packet(Bytes payload) {
  if (is_mold_packet(payload)) {
    return decode_mold_packet(payload, events_);
  }
  const auto header = decode_range_packet(payload, events_);
  if (!header || header->status != RangeStatus::kOk || !is_gateway_) {
    return std::nullopt;
  }
  return header->range;
}

}  // namespace kestrel
