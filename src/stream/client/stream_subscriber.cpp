#include "stream/client/stream_subscriber.h"

#include <spdlog/spdlog.h>

namespace kestrel {

StreamSubscriber::StreamSubscriber(const NodeContext& context, StreamListener& listener)
    : listener_{listener},
      gateway_id_{context.node_id.index},
      max_repair_count_{get_max_repair_count(context.config.stream)},
      receiver_{context,
                [this](EventSpan events, Sequence last) { dispatch_events(events, last); }},
      partition_{get_base_sequence(context.genesis), get_base_sequence(context.genesis)},
      reference_data_{context.genesis},
      retention_{context.config.stream.retention_event_count},
      reference_loader_{context, receiver_.get_fetcher().get_selector()},
      walker_{context, retention_, receiver_.get_fetcher().get_selector()},
      ledger_loader_{context, partition_, walker_, listener},
      execution_loader_{partition_, walker_, listener},
      reset_count_{context.metrics.add_counter(
          "stream_resets_total", "Gaps that were skipped by rejoining the live stream")} {
  retention_.prefault_memory();
}

void StreamSubscriber::on_datagram(const Datagram& datagram, MonotonicTime now) {
  switch (datagram.kind) {
    case MessageKind::kSnapshotReply:
      ledger_loader_.on_reply(datagram, now);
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

void StreamSubscriber::on_poll(MonotonicTime now) {
  if (needs_join()) [[unlikely]] {
    is_joined_ = false;
    reference_loader_.start_load(partition_.applied_sequence,
                                 receiver_.get_fetcher().get_last_sequence());
  }
  if (reference_loader_.is_loading()) [[unlikely]] {
    reference_loader_.on_poll(now);  // Repair waits, because the join will skip the gap.
  } else {
    receiver_.on_poll(now);
  }
  if (is_ready_) {  // The first join reports no reset, so no ledger may precede it.
    ledger_loader_.on_poll(now);
    execution_loader_.on_poll(now);
    walker_.on_poll(now);
  }
}

void StreamSubscriber::dispatch_events(EventSpan events, Sequence last) {
  retention_.append_events(events);
  for (const StreamEvent& event : events) {
    if (!is_in_partition(event, gateway_id_)) {
      continue;
    }
    if (event.type == EventType::kTradeReport) [[likely]] {
      reports_.push_back(event);
    } else {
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
      reference_data_.apply_event(event);
    } else {
      partition_.chain_heads[event.account_id] = event.sequence;
    }
  }
  partition_.applied_sequence = events.back().sequence;
  listener_.on_events(events);
}

bool StreamSubscriber::needs_join() const {
  if (!is_joined_) {
    return receiver_.has_received_from_leader() && !reference_loader_.is_loading();
  }
  const RangeFetcher& fetcher = receiver_.get_fetcher();
  return fetcher.has_gap() &&
         (fetcher.get_lag() > max_repair_count_ || fetcher.is_gap_unfillable());
}

void StreamSubscriber::complete_join(const ReferenceSnapshot& snapshot) {
  const bool was_ready = std::exchange(is_ready_, true);
  const Sequence old_sequence = partition_.applied_sequence;
  const EventSpan skipped_events = get_events_after(snapshot.events, old_sequence);
  for (const StreamEvent& event : skipped_events) {
    reference_data_.apply_event(event);
  }
  if (snapshot.sequence > old_sequence) {
    receiver_.get_fetcher().skip_through(snapshot.sequence);
    partition_ = {snapshot.sequence, snapshot.sequence};
    if (was_ready) {
      spdlog::warn("skipped the stream from sequence {} to {}", old_sequence, snapshot.sequence);
      report_reset(skipped_events);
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
