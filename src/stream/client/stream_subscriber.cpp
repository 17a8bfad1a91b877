#include "stream/client/stream_subscriber.h"

#include <spdlog/spdlog.h>

namespace kestrel {
namespace {

/// The replicas' memory holds about this many times the stalled lag.
constexpr std::uint64_t kMaxLagMultiple = 5;

}  // namespace

StreamSubscriber::StreamSubscriber(const NodeContext& context, StreamListener& listener)
    : listener_{listener},
      genesis_{context.genesis},
      gateway_id_{context.node_id.index},
      engine_count_{
          std::max<std::size_t>(context.config.engine_count, context.genesis.engine_count)},
      max_stalled_lag_{get_max_stalled_lag(context.config.stream)},
      receiver_{context,
                [this](EventSpan events, Sequence last) { dispatch_events(events, last); }},
      barrier_client_{context, receiver_},
      partition_{get_base_sequence(context.genesis), context.genesis.accounts},
      reference_data_{context.genesis},
      trading_day_{context.genesis},
      retention_{context.config.stream.retention_event_count},
      reference_loader_{context, receiver_.get_fetcher().get_selector()},
      walker_{context, retention_, receiver_.get_fetcher().get_selector()},
      account_fetcher_{context, receiver_.get_fetcher().get_selector()},
      position_fetcher_{context},
      ledger_loader_{context, partition_, walker_, listener},
      execution_loader_{context.genesis, partition_,       trading_day_,
                        walker_,         account_fetcher_, listener},
      reset_count_{context.metrics.add_counter(
          "stream_resets_total", "Gaps that were skipped by rejoining the live stream")} {
  retention_.prefault_memory();
}

void StreamSubscriber::on_datagram(const Datagram& datagram, MonotonicTime now) {
  request_poll();
  switch (datagram.kind) {
    case MessageKind::kAccountReply:
      account_fetcher_.on_reply(datagram, now);
      break;
    case MessageKind::kBarrierReply:
      barrier_client_.on_reply(datagram, now);
      break;
    case MessageKind::kSnapshotReply:
      ledger_loader_.on_reply(datagram, now);
      break;
    case MessageKind::kPositionReply:
      position_fetcher_.on_reply(datagram, now);
      break;
    case MessageKind::kHistoryReply:
      walker_.on_reply(datagram, now);
      break;
    case MessageKind::kReferenceReply:
      if (const auto snapshot = reference_loader_.on_reply(datagram, now)) {
        complete_join(*snapshot);
      }
      break;
    default:
      receiver_.on_datagram(datagram, now);
  }
}

void StreamSubscriber::run_poll(MonotonicTime now) {
  if (needs_join(now)) [[unlikely]] {
    is_joined_ = false;
    reference_loader_.start_load(partition_.applied_sequence,
                                 receiver_.get_fetcher().get_last_sequence());
  }
  if (!is_joined_) [[unlikely]] {
    reference_loader_.on_poll(now);  // Repair waits, because the join will skip the gap.
    receiver_.renew_subscription(now);
  } else {
    barrier_client_.on_poll(now);
    receiver_.on_poll(now);
  }
  if (is_ready_) {  // The first join reports no reset, so no ledger may precede it.
    ledger_loader_.on_poll(now);
    execution_loader_.on_poll(now);
    position_fetcher_.on_poll(now);
    walker_.on_poll(now);
    account_fetcher_.on_poll(now);
  }
  poll_time_ = is_idle() ? receiver_.get_next_poll_time() : MonotonicTime::min();
}

bool StreamSubscriber::is_idle() const {
  return !reference_loader_.is_loading() && ledger_loader_.is_idle() && walker_.is_idle() &&
         !walker_.has_deferred_work() && execution_loader_.is_idle() &&
         account_fetcher_.is_idle() && position_fetcher_.is_idle() && barrier_client_.is_idle();
}

void StreamSubscriber::apply_reference_event(const StreamEvent& event) {
  reference_data_.apply_event(event);
  trading_day_.apply_event(event);
  // P1: a login that omitted an engine would miss the reservations there.
  KESTREL_ASSERT(reference_data_.get_market_state().engine_count <= engine_count_,
                 "the market has {} engines, but this gateway started with {}; restart it with the "
                 "current config",
                 reference_data_.get_market_state().engine_count, engine_count_);
}

void StreamSubscriber::dispatch_events(EventSpan events, Sequence last) {
  retention_.append_events(events);
  for (const StreamEvent& event : events) {
    if (event.type == EventType::kTradeReport) [[likely]] {
      if (is_in_partition(event, gateway_id_)) {
        reports_.push_back(event);
      }
      continue;
    }
    last_control_sequence_ = event.sequence;
    if (is_in_partition(event, gateway_id_)) {
      flush_reports();
      deliver_events({&event, 1});
    }
  }
  flush_reports();
  partition_.applied_sequence = last;
}

void StreamSubscriber::flush_reports() {
  if (!reports_.empty()) {
    deliver_events(reports_);
    reports_.clear();
  }
}

void StreamSubscriber::deliver_events(EventSpan events) {
  for (const StreamEvent& event : events) {
    if (is_reference_event(event)) [[unlikely]] {
      apply_reference_event(event);
    } else {
      partition_.set_chain_head(event.account_id, event.sequence);
    }
  }
  partition_.applied_sequence = events.back().sequence;
  listener_.on_events(events);
}

/// A rejoin reloads every ledger, which costs more than almost any repair. It is for a gap that
/// repair cannot close, or that has left the replicas' memory.
bool StreamSubscriber::needs_join(MonotonicTime now) {
  if (!is_joined_) {
    sampled_lag_ = 0;
    // A new leader may publish old events, so only the probe gives a safe minimum sequence.
    return receiver_.has_received_from_leader() && !receiver_.is_probing() &&
           !reference_loader_.is_loading();
  }
  const RangeFetcher& fetcher = receiver_.get_fetcher();
  const std::uint64_t lag = fetcher.get_lag();
  load_.observe_sequence(fetcher.get_last_sequence(), now);
  const std::uint64_t max_stalled_lag = load_.scale_count(max_stalled_lag_);
  if (lag <= max_stalled_lag) [[likely]] {
    sampled_lag_ = 0;
    return lag > 0 && fetcher.is_gap_unfillable();
  }
  repair_timer_.advance(now);
  bool is_stalled = false;
  if (sampled_lag_ == 0 || repair_timer_.get_elapsed() >= kRepairProgressTimeout) {
    is_stalled = sampled_lag_ != 0 && lag >= sampled_lag_;
    sampled_lag_ = lag;
    repair_timer_.reset();
  }
  return is_stalled || lag > kMaxLagMultiple * max_stalled_lag || fetcher.is_gap_unfillable();
}

void StreamSubscriber::complete_join(const ReferenceSnapshot& snapshot) {
  const bool was_ready = std::exchange(is_ready_, true);
  const Sequence old_sequence = partition_.applied_sequence;
  const EventSpan skipped_events = get_events_after(snapshot.events, old_sequence);
  for (const StreamEvent& event : skipped_events) {
    apply_reference_event(event);
  }
  if (snapshot.sequence > old_sequence) {
    receiver_.get_fetcher().skip_through(snapshot.sequence);
    partition_ = {snapshot.sequence, genesis_.accounts};
    if (was_ready) {
      spdlog::warn("skipped the stream from sequence {} to {}", old_sequence, snapshot.sequence);
      report_reset(skipped_events);
    } else {
      listener_.on_stream_joined();
    }
  }
  is_joined_ = true;
}

void StreamSubscriber::report_reset(EventSpan reference_events) {
  reset_count_.add();
  listener_.on_stream_reset();
  for (const StreamEvent& event : reference_events) {
    listener_.on_events({&event, 1});
  }
}

}  // namespace kestrel
