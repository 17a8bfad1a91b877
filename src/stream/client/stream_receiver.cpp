#include "stream/client/stream_receiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "stream/account_shards.h"
#include "stream/send_array.h"
#include "wire/mold.h"

namespace kestrel {
namespace {

constexpr Duration kMinProbeInterval = 2ms;
constexpr Duration kSubscriptionInterval = 50ms;
constexpr Duration kMaxSubscriptionInterval = 1s;
/// A backup's push may trail the leader's announcement by this much. It exceeds a busy CPU's
/// scheduling delay, because fetching what is only late doubles that backup's work.
constexpr Duration kPushTimeout = 100ms;
/// A backup can apply an event before the leader, but not by this long.
constexpr Duration kAheadTimeout = 500ms;
/// A step applies one more event for each such time since the last, so any poll rate keeps up.
/// It exceeds the cost of an event, or each step would lengthen the next.
constexpr Duration kTimePerStepEvent = 200ns;
constexpr std::size_t kMaxStepBacklog = 4096;
/// One round trip fetches this many events.
constexpr std::uint64_t kCatchUpEventCount = 8192;
/// Lets the gateway decide the orders that have waited for those events.
constexpr Duration kCatchUpPause = 1ms;

/// A late report only overstates exposure, but any other event must bind the next order.
bool is_trade_report(const StreamEvent& event) { return event.type == EventType::kTradeReport; }

AccountFilter select_accounts(const NodeContext& context) {
  return context.node_id.role == Role::kAccountService
             ? AccountShards{context.config}.get_filter(context.node_id)
             : AccountFilter{};
}

/// The services of a shard start at different backups, and the backups have equal work.
NodeId select_push_source(const NodeContext& context) {
  const std::size_t copy_index = AccountShards{context.config}.get_copy_index(context.node_id);
  return make_sequencer_node(1 + copy_index % 2);
}

}  // namespace

StreamReceiver::StreamReceiver(const NodeContext& context, RangeFetcher::EventHandler handler)
    : fetcher_{context, get_base_sequence(context.genesis), std::move(handler),
               select_accounts(context)},
      transport_{context.transport},
      config_{context.config.stream},
      is_gateway_{context.node_id.role == Role::kGateway},
      is_pushed_{!is_gateway_ && config_.fanout == StreamFanout::kPartitioned},
      is_filtered_{is_gateway_ || !select_accounts(context).selects_all()},
      generation_range_{get_generation_range(context.genesis.generation)},
      push_source_{select_push_source(context)},
      gap_count_{context.metrics.add_counter("stream_gaps_total", "Gaps in the live stream")},
      silence_count_{context.metrics.add_counter(
          "stream_silences_total", "Times that the stream resumed after silence_timeout")},
      malformed_count_{add_malformed_counter(context.metrics)},
      sequence_gauge_{context.metrics.add_gauge("stream_applied_sequence",
                                                "The stream is applied through this sequence")},
      lag_gauge_{context.metrics.add_gauge("stream_lag_events",
                                           "Events that are known to exist but not applied")} {}

void StreamReceiver::on_datagram(const Datagram& datagram, MonotonicTime now) {
  if (datagram.source.role != Role::kSequencer) {
    return;
  }
  if (datagram.kind == MessageKind::kStream) {
    on_live_packet(datagram, now);
  } else if (datagram.kind == MessageKind::kStatusReply) {
    on_status_reply(datagram, now);
  } else if (!error_) {
    apply_step(SIZE_MAX);
    fetcher_.on_datagram(datagram, now);
  }
}

void StreamReceiver::resume_after(Sequence sequence, StreamPosition position) {
  fetcher_.skip_through(sequence);
  position_ = position;
  live_sequence_ = sequence;
}

void StreamReceiver::on_poll(MonotonicTime now) {
  const Duration elapsed = now - std::exchange(step_time_, now);
  apply_step(std::max<std::size_t>(kStepEventCount, elapsed / kTimePerStepEvent));
  if (is_live(now)) {
    live_sequence_ = fetcher_.get_delivered_sequence();
  }
  if (!error_) {
    fetcher_.on_poll(now);
  }
  renew_subscription(now);
  sequence_gauge_.set(to_underlying(fetcher_.get_delivered_sequence()));
  lag_gauge_.set(fetcher_.get_lag());
}

/// Any replica can become the publisher, so each needs to know its subscribers.
void StreamReceiver::renew_subscription(MonotonicTime now) {
  leader_contact_time_ = leader_contact_time_.value_or(now);
  confirm_end(now);
  if (should_probe(now) && now >= get_probe_deadline()) [[unlikely]] {
    send_status_request(get_probed_replica(), now);
    probe_time_ = now;
  }
  if (now >= subscription_time_) [[unlikely]] {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      send_status_request(make_sequencer_node(index), now);
    }
    const bool is_idle = is_live(now) && position_.sequence == fetcher_.get_last_sequence();
    subscription_time_ = now + std::min(config_.silence_timeout / 3,
                                        is_idle ? kMaxSubscriptionInterval : kSubscriptionInterval);
  }
}

/// Without probes, a few lost renewals would let a gateway's confirmation expire.
bool StreamReceiver::should_probe(MonotonicTime now) const {
  return !is_silent(now) &&
         (is_probing_ || relay_source_ || !is_confirmed(now + config_.silence_timeout / 3));
}

bool StreamReceiver::expect_end(const StreamEnd& end, MonotonicTime now) {
  if (error_) {
    return false;
  }
  if (get_received_sequence() < end.last_sequence && now >= end.deadline) {
    apply_step(SIZE_MAX);
    fetcher_.extend_range(end.last_sequence);
  }
  return get_received_sequence() >= end.last_sequence;
}

/// In a long command, a backup can be seconds ahead of the leader. Orders wait for each fetch, so
/// the events that the leader has yet to publish are fetched in parts.
void StreamReceiver::catch_up_with_backup(MonotonicTime now) {
  if (fetcher_.has_gap()) {
    catch_up_time_.reset();
  } else if (!catch_up_time_) {
    catch_up_time_ = now + kCatchUpPause;
  } else if (now >= *catch_up_time_) {
    catch_up_time_.reset();
    apply_step(SIZE_MAX);
    fetcher_.get_selector().on_reply(end_source_);  // The other backup may lack them too.
    fetcher_.extend_range(std::min(
        pending_end_->last_sequence,
        std::max(get_received_sequence(), leader_end_.last_sequence) + kCatchUpEventCount));
  }
}

bool StreamReceiver::is_leader_behind_end() const {
  return !error_ && get_received_sequence() < pending_end_->last_sequence &&
         leader_end_.request_time >= pending_end_->request_time &&
         leader_end_.last_sequence + kCatchUpEventCount < pending_end_->last_sequence;
}

void StreamReceiver::confirm_end(MonotonicTime now) {
  if (!pending_end_) {
    return;
  }
  if (now >= pending_end_->deadline && is_leader_behind_end()) [[unlikely]] {
    catch_up_with_backup(now);
  } else if (expect_end(*pending_end_, now)) {
    confirmation_deadline_ =
        std::max(confirmation_deadline_, pending_end_->request_time + config_.silence_timeout);
    pending_end_.reset();
  }
}

NodeId StreamReceiver::get_probed_replica() const {
  return relay_source_.value_or(fetcher_.get_selector().get_leader());
}

/// At most one probe a round trip. At a fixed rate, the probes of many subscribers would delay a
/// slow replica's replies past silence_timeout, and then never end.
MonotonicTime StreamReceiver::get_probe_deadline() const {
  return probe_time_ +
         (error_ ? kMaxSubscriptionInterval : std::max(kMinProbeInterval, probe_round_trip_));
}

MonotonicTime StreamReceiver::get_next_poll_time() const {
  if (has_deferred_work() || (fetcher_.has_gap() && !error_)) {
    return MonotonicTime::min();
  }
  const MonotonicTime probe_deadline = get_probe_deadline();
  const bool will_probe = should_probe(std::max(probe_deadline, step_time_));
  return std::min({subscription_time_, will_probe ? probe_deadline : MonotonicTime::max(),
                   pending_end_ && !error_ ? pending_end_->deadline : MonotonicTime::max()});
}

void StreamReceiver::on_live_packet(const Datagram& datagram, MonotonicTime now) {
  const auto range = decode_live_packet(datagram.payload);
  if (!range || range->after < generation_range_.after || range->last > generation_range_.last) {
    malformed_count_.add();
    return;
  }
  if (is_pushed_ && is_mold_packet(datagram.payload)) {
    on_sign_of_life(datagram.source, now);
    on_announcement(range->last, now);
    return;
  }
  // A reordered packet does not show that the stream is alive. A gateway's repair can overtake a
  // slow stream, whose delay its confirmations bound.
  if (!is_pushed_ && range->last >= (is_gateway_ ? published_sequence_ : get_received_sequence())) {
    published_sequence_ = range->last;
    on_sign_of_life(datagram.source, now);
  }
  // A gateway refuses orders until the probe ends, but an account service would serve the result.
  if (error_ || (is_probing_ && !is_gateway_)) [[unlikely]] {
    return;
  }
  add_live_events(*range, now);
}

void StreamReceiver::on_sign_of_life(NodeId leader, MonotonicTime now) {
  // A leader that sends but cannot receive never answers a probe, so its packets must not keep a
  // backup from doing so.
  if (!is_probing_ || is_silent(now)) [[likely]] {
    leader_contact_time_ = now;
    relay_source_.reset();
  }
  if (is_silent(now) && has_received_from_leader()) [[unlikely]] {
    silence_count_.add();
    is_probing_ = true;
    probe_start_time_ = now;
  }
  silence_deadline_ = now + config_.silence_timeout;
  fetcher_.get_selector().set_leader(leader);
}

/// Fetches what the push has not delivered in time, and then selects the other backup. It counts
/// heartbeats, which queue with the pushes, so that this node's own delays do not count.
void StreamReceiver::on_announcement(Sequence last_sequence, MonotonicTime now) {
  if (is_probing_ || ++announcement_count_ < kPushTimeout / config_.heartbeat_interval) {
    return;
  }
  announcement_count_ = 0;
  const ReplicaSelector& selector = fetcher_.get_selector();
  if (announced_sequence_ > fetcher_.get_last_sequence() || push_source_ == selector.get_leader()) {
    push_source_ = selector.select_replica(selector.select_replica(0) == push_source_ ? 1 : 0);
    subscription_time_ = now;
  }
  fetcher_.extend_range(std::exchange(announced_sequence_, last_sequence));
}

void StreamReceiver::on_status_reply(const Datagram& datagram, MonotonicTime now) {
  Bytes payload = datagram.payload;
  const auto reply = consume_value<StatusReply>(payload);
  if (!reply || !payload.empty() || reply->last_sequence > generation_range_.last) {
    malformed_count_.add();
    return;
  }
  if (reply->is_solicitation) {
    send_status_request(datagram.source, now);
    return;
  }
  if (datagram.source == get_probed_replica()) {
    probe_round_trip_ = now - std::clamp(reply->request_time, now - kSubscriptionInterval, now);
  }
  if (reply->request_time < now - config_.silence_timeout) {
    return;  // A leader that is this slow must not keep a backup from standing in.
  }
  if (reply->is_trading_blocked) {
    confirmation_deadline_ = std::min(confirmation_deadline_, now);
    pending_end_.reset();
    return;
  }
  if (reply->is_leader) {
    leader_contact_time_ = now;
    relay_source_.reset();
  }
  if (reply->request_time < probe_start_time_) {
    return;
  }
  const bool is_interrupted = is_probing_ || is_silent(now);
  if (reply->check != PositionCheck::kContained ||
      (is_interrupted && reply->last_sequence < live_sequence_)) {
    on_unconfirmed_position(*reply, is_interrupted);
    return;
  }
  ahead_time_.reset();
  position_ = reply->position.sequence > position_.sequence ? reply->position : position_;
  const bool is_relayed = reply->is_current_backup &&
                          now - leader_contact_time_.value_or(now) >= config_.silence_timeout / 2;
  if (is_relayed) {
    relay_source_ = datagram.source;
    silence_deadline_ = std::max(silence_deadline_, reply->request_time + config_.silence_timeout);
  }
  const bool was_probing = is_probing_;
  if (is_relayed || (is_probing_ && reply->is_leader)) {
    apply_step(SIZE_MAX);
    fetcher_.extend_range(reply->last_sequence);
    is_probing_ = false;
    error_.reset();
    pending_end_.reset();
  }
  if (is_gateway_ && !is_probing_ && (was_probing || !is_silent(now)) &&
      (reply->is_leader || reply->is_current_backup)) {
    const MonotonicTime deadline = reply->request_time + config_.silence_timeout / 4;
    if (reply->is_leader && reply->request_time >= leader_end_.request_time) {
      leader_end_ = {reply->request_time, reply->last_sequence};
    }
    end_source_ = pending_end_ ? end_source_ : datagram.source;
    pending_end_ = pending_end_.value_or(StreamEnd{reply->request_time, reply->last_sequence,
                                                   std::max(deadline, now + kMinProbeInterval)});
    confirm_end(now);
  }
}

/// Only the leader's answer counts: a backup may be behind, or have a foreign directory itself.
void StreamReceiver::on_unconfirmed_position(const StatusReply& reply, bool is_interrupted) {
  const bool is_foreign = reply.check == PositionCheck::kForeign;
  if (!reply.is_leader || error_ || (!is_foreign && !is_interrupted)) {
    return;
  }
  ahead_time_ = ahead_time_.value_or(reply.request_time);
  if (!is_foreign && reply.request_time - *ahead_time_ < kAheadTimeout) {
    return;
  }
  is_probing_ = true;
  probe_start_time_ = reply.request_time;
  error_ = Error{fmt::format(
      "this node has applied the stream through sequence {}, which the sequencer's history (last "
      "sequence {}) does not contain: one of them was restored from a backup or has another "
      "cluster's data",
      fetcher_.get_delivered_sequence(), reply.last_sequence)};
  spdlog::error("{}", error_->message);
}

void StreamReceiver::add_live_events(SequenceRange range, MonotonicTime now) {
  if (events_.size() <= 1 && range.last == get_received_sequence() && !fetcher_.has_gap()) {
    return;  // A heartbeat.
  }
  const bool is_next = range.after == get_received_sequence() && !fetcher_.has_gap();
  if (is_gateway_ && is_next && (has_deferred_work() || events_.size() > kStepEventCount) &&
      step_events_.size() < kMaxStepBacklog && std::ranges::all_of(events_, is_trade_report)) {
    if (has_deferred_work()) {
      step_events_.insert(step_events_.end(), events_.begin(), events_.end());
    } else {
      step_events_.swap(events_);
      step_range_.after = range.after;
      step_time_ = now;
    }
    step_range_.last = range.last;
    return;
  }
  apply_step(SIZE_MAX);
  if (range.after > fetcher_.get_last_sequence()) [[unlikely]] {
    gap_count_.add();
  }
  fetcher_.add_events(range, events_);
}

void StreamReceiver::apply_step(std::size_t max_count) {
  if (!has_deferred_work()) {
    return;
  }
  EventSpan remaining = EventSpan{step_events_}.subspan(step_index_);
  const EventSpan events = consume_prefix(remaining, max_count);
  const Sequence last = remaining.empty() ? step_range_.last : events.back().sequence;
  fetcher_.add_events({std::exchange(step_range_.after, last), last}, events);
  step_index_ += events.size();
  if (remaining.empty()) {
    step_events_.clear();
    step_index_ = 0;
  }
}

void StreamReceiver::send_status_request(NodeId replica, MonotonicTime now) {
  const StatusRequest request{.request_time = now,
                              .position = position_,
                              .applied_sequence = fetcher_.get_delivered_sequence(),
                              .known_sequence = get_received_sequence(),
                              .released_sequence = released_sequence_,
                              .needs_push = is_pushed_ && replica == push_source_};
  transport_.send(replica, MessageKind::kStatusRequest, to_bytes(request), {});
}

std::optional<SequenceRange> StreamReceiver::decode_live_packet(Bytes payload) {
  if (is_mold_packet(payload)) {
    return decode_mold_packet(payload, events_);
  }
  const auto header = decode_range_packet(payload, events_);
  if (!header || header->status != RangeStatus::kOk ||
      (!is_filtered_ && header->range.get_count() != events_.size())) {
    return std::nullopt;
  }
  return header->range;
}

}  // namespace kestrel
