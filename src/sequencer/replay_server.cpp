#include "sequencer/replay_server.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "stream/send_array.h"

namespace kestrel {
namespace {

// Costs relative to sending one event from consecutive memory.
constexpr std::size_t kScannedEventsPerCostUnit = 8;
constexpr std::size_t kCostPerChainEvent = 4;

}  // namespace

ReplayServer::ReplayServer(const NodeContext& context, TradeStore& store,
                           const ReferenceLog& reference_log)
    : config_{context.config},
      transport_{context.transport},
      store_{store},
      reference_log_{reference_log},
      queue_{context.metrics},
      retransmitted_count_{context.metrics.add_counter("replay_retransmitted_events_total",
                                                       "Events sent in retransmit replies")},
      history_count_{context.metrics.add_counter("replay_history_events_total",
                                                 "Events sent in history replies")},
      refusal_count_{context.metrics.add_counter(
          "replay_refusals_total", "Requests for events that this replica does not have")},
      malformed_count_{add_malformed_counter(context.metrics)} {}

void ReplayServer::on_request(const Datagram& datagram, MonotonicTime now) {
  const auto& [source, kind, payload] = datagram;
  const bool is_valid =
      (kind == MessageKind::kRetransmitRequest && queue_retransmit(source, payload, now)) ||
      (kind == MessageKind::kHistoryRequest && queue_history(source, payload, now)) ||
      (kind == MessageKind::kReferenceRequest && queue_reference(source, payload, now));
  if (!is_valid) {
    malformed_count_.add();
  }
}

bool ReplayServer::queue_retransmit(NodeId source, Bytes payload, MonotonicTime now) {
  const auto request = consume_value<RetransmitRequest>(payload);
  if (!request || !payload.empty() || request->range.last < request->range.after ||
      request->range.get_count() > kMaxRetransmitCount) {
    return false;
  }
  if (source.role == Role::kAccountService && request->range.is_empty()) {
    store_.set_checkpoint_sequence(source.index, request->checkpoint_sequence);
  }
  const auto send_reply = [=, this] { return send_retransmit(source, *request); };
  queue_.add_request(
      source.role == Role::kGateway ? ReplayPriority::kGapRepair : ReplayPriority::kBulk,
      {source, request->range.last, send_reply, now});
  return true;
}

bool ReplayServer::queue_history(NodeId source, Bytes payload, MonotonicTime now) {
  const auto header = consume_value<HistoryHeader>(payload);
  std::vector<HistoryQuery> queries;
  if (!header || !decode_array(payload, queries) || queries.size() > kMaxHistoryQueryCount) {
    return false;
  }
  Sequence min_sequence{};
  for (const HistoryQuery& query : queries) {
    if (query.max_event_count > kMaxHistoryEventCount) {
      return false;
    }
    min_sequence = std::max(min_sequence, query.range.last);
  }
  const auto send_reply = [=, this] { return send_history(source, header->request_time, queries); };
  queue_.add_request(source.role == Role::kGateway ? ReplayPriority::kLogin : ReplayPriority::kBulk,
                     {source, min_sequence, send_reply, now});
  return true;
}

bool ReplayServer::queue_reference(NodeId source, Bytes payload, MonotonicTime now) {
  const auto request = consume_value<ReferenceRequest>(payload);
  if (!request || !payload.empty() || request->min_sequence < request->after) {
    return false;
  }
  const auto send_reply = [=, this] { return send_reference(source, *request); };
  queue_.add_request(ReplayPriority::kLogin, {source, request->min_sequence, send_reply, now});
  return true;
}

std::size_t ReplayServer::send_retransmit(NodeId destination, const RetransmitRequest& request) {
  const Sequence last = collect_range(destination, request.range);
  RangeHeader header{.request_time = request.request_time, .range = {request.range.after, last}};
  if (!header.range.is_empty() || request.range.is_empty()) {
    send_range(destination, MessageKind::kRetransmitReply, header, events_);
  }
  if (last < request.range.last) {
    const bool is_trimmed = last < store_.get_trimmed_sequence();
    header.status = is_trimmed ? RangeStatus::kTrimmed : RangeStatus::kUnavailable;
    header.range = {last, is_trimmed ? store_.get_trimmed_sequence() : request.range.last};
    send_range(destination, MessageKind::kRetransmitReply, header, {});
    refusal_count_.add();
  }
  retransmitted_count_.add(events_.size());
  return std::max(events_.size(), (last - request.range.after) / kScannedEventsPerCostUnit);
}

std::size_t ReplayServer::send_history(NodeId destination, MonotonicTime request_time,
                                       const std::vector<HistoryQuery>& queries) {
  events_.clear();
  std::map<RangeStatus, std::vector<HistoryQuery>> refusals;
  for (HistoryQuery query : queries) {
    if (!collect_chain(query)) {
      const bool is_trimmed = query.range.last <= store_.get_trimmed_sequence();
      refusals[is_trimmed ? RangeStatus::kTrimmed : RangeStatus::kUnavailable].push_back(query);
      refusal_count_.add();
    }
  }
  HistoryHeader header{.request_time = request_time};
  send_array(transport_, destination, MessageKind::kHistoryReply, header, events_,
             get_array_capacity<HistoryHeader, StreamEvent>(config_));
  for (const auto& [status, refused_queries] : refusals) {
    header.status = status;
    send_array(transport_, destination, MessageKind::kHistoryReply, header, refused_queries,
               kMaxHistoryQueryCount);
  }
  history_count_.add(events_.size());
  return events_.size() * kCostPerChainEvent;
}

std::size_t ReplayServer::send_reference(NodeId destination, const ReferenceRequest& request) {
  const std::size_t capacity = get_array_capacity<RangeHeader, StreamEvent>(config_);
  const std::vector<StreamEvent> events = reference_log_.read_events(request.after, capacity);
  const Sequence last =
      events.size() == capacity ? events.back().sequence : store_.get_last_sequence();
  send_range(destination, MessageKind::kReferenceReply,
             {.request_time = request.request_time, .range = {request.after, last}}, events);
  return events.size();
}

/// Replaces `events_` with the readable prefix of `range`, and returns that prefix's last sequence.
Sequence ReplayServer::collect_range(NodeId destination, SequenceRange range) {
  events_.clear();
  const bool is_filtered = is_partitioned(config_, destination);
  while (!range.is_empty()) {
    const EventSpan events = store_.read_events(range);
    if (events.empty()) {
      break;
    }
    std::ranges::copy_if(events, std::back_inserter(events_), [&](const StreamEvent& event) {
      return !is_filtered || is_in_partition(event, GatewayId{destination.index});
    });
    range.after = range.after + events.size();
  }
  return range.after;
}

/// Appends the query's events to `events_`. On failure, `query.range.last` is the missing event.
bool ReplayServer::collect_chain(HistoryQuery& query) {
  for (std::uint32_t count = 0; count < query.max_event_count && !query.range.is_empty(); ++count) {
    const EventSpan events = store_.read_events({query.range.last - 1, query.range.last});
    if (events.empty() || events.front().account_id != query.account_id) {
      return false;
    }
    events_.push_back(events.front());
    query.range.last = events.front().previous_sequence;
  }
  return true;
}

/// Each datagram states the part of `header.range` that it covers, so each is usable alone.
void ReplayServer::send_range(NodeId destination, MessageKind kind, RangeHeader header,
                              EventSpan events) {
  const Sequence last = header.range.last;
  header.last_sequence = store_.get_last_sequence();
  do {
    const EventSpan part =
        consume_prefix(events, get_array_capacity<RangeHeader, StreamEvent>(config_));
    header.range.last = events.empty() ? last : part.back().sequence;
    transport_.send(destination, kind, to_bytes(header), std::as_bytes(part));
    header.range.after = header.range.last;
  } while (!events.empty());
}

}  // namespace kestrel
