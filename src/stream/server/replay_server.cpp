#include "stream/server/replay_server.h"

#include <algorithm>
#include <map>

#include "stream/send_array.h"
#include "stream/server/event_selection.h"
#include "stream/server/send_range.h"

namespace kestrel {
namespace {

// Costs relative to sending one event from consecutive memory.
constexpr std::size_t kScannedEventsPerCostUnit = 8;
constexpr std::size_t kCostPerChainEvent = 4;
// A history request continues at the end of the queue after this many events.
constexpr std::size_t kMaxChainEventsPerStep = 512;

}  // namespace

ReplayServer::ReplayServer(const NodeContext& context, TradeStore& store, JournalReadQueue& reads,
                           JournalRepairer& repairer, const StreamState& state)
    : context_{context},
      store_{store},
      catalog_{store.get_catalog()},
      reads_{reads},
      repairer_{repairer},
      state_{state},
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
      (kind == MessageKind::kReferenceRequest && queue_reference(source, payload, now)) ||
      (kind == MessageKind::kAccountRequest && read_account(source, payload, now));
  if (!is_valid) {
    malformed_count_.add();
  }
}

bool ReplayServer::queue_retransmit(NodeId source, Bytes payload, MonotonicTime now) {
  const auto request = consume_value<RetransmitRequest>(payload);
  if (!request || !payload.empty() || request->range.is_empty() ||
      request->range.get_count() > kMaxRetransmitCount || request->accounts.modulus == 0) {
    return false;
  }
  const RangeHeader header{.request_time = request->request_time, .range = request->range};
  const EventFilter filter{get_partition(source), request->accounts};
  const auto send_reply = [=, this] { return send_retransmit(source, header, filter); };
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
  const auto exceeds_limit = [](const HistoryQuery& query) {
    return query.max_event_count > kMaxHistoryEventCount;
  };
  if (std::ranges::any_of(queries, exceeds_limit)) {
    return false;
  }
  queue_history_task({source, header->request_time, now, std::move(queries)});
  return true;
}

void ReplayServer::queue_history_task(const HistoryTask& task) {
  const auto send_reply = [task, this] { return send_history(task); };
  queue_.add_request(
      task.source.role == Role::kGateway ? ReplayPriority::kLogin : ReplayPriority::kBulk,
      {task.source, find_newest_sequence(task.queries), send_reply, task.arrival_time});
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

std::size_t ReplayServer::send_retransmit(NodeId destination, RangeHeader header,
                                          EventFilter filter) {
  const SequenceRange range = header.range;
  if (store_.find_recent_events(range.after + 1).empty()) {
    read_journaled_range(destination, header, filter);
    return range.get_count() / kScannedEventsPerCostUnit;
  }
  std::size_t sent_count = 0;
  do {  // Repeats where the ring wraps.
    EventSpan remainder = store_.find_recent_events(header.range.after + 1);
    EventSpan events = consume_prefix(remainder, range.last - header.range.after);
    header.range.last = header.range.after + events.size();
    events = filter_events(events, filter, selected_events_);
    send_range(destination, MessageKind::kRetransmitReply, header, events);
    sent_count += events.size();
    header.range.after = header.range.last;
  } while (header.range.after < range.last);
  retransmitted_count_.add(sent_count);
  return std::max(sent_count, range.get_count() / kScannedEventsPerCostUnit);
}

void ReplayServer::read_journaled_range(NodeId destination, RangeHeader header,
                                        EventFilter filter) {
  const Sequence first = header.range.after + 1;
  if (!is_retained(first)) {
    return refuse_range(destination, header);
  }
  const Sequence journal_end =
      std::min(store_.get_memory_start(), catalog_.get_generation_end(first));
  const auto selection = std::make_shared<RangeSelection>(
      SequenceRange{header.range.after, std::min(header.range.last, journal_end)}, filter);
  const auto send_reply = [=, this] {
    RangeHeader part = header;
    part.range.last = selection->unread_range.after;
    if (!part.range.is_empty()) {
      send_range(destination, MessageKind::kRetransmitReply, part, selection->events);
      retransmitted_count_.add(selection->events.size());
    }
    part.range = {part.range.last, header.range.last};
    if (selection->hole_end != Sequence{}) {
      part.range.last = std::min(selection->hole_end, journal_end);
      repairer_.on_read_error(part.range.after + 1);
      refuse_range(destination, part);
    } else if (!part.range.is_empty()) {
      send_retransmit(destination, part, filter);
    }
  };
  reads_.add_read(destination,
                  {[selection](TradeJournalReader& reader) { selection->read_journal(reader); },
                   send_reply, poll_time_ + ReplayQueue::kRequestTimeout});
}

/// The newest events are not written yet. The reply then covers less, and the requester asks again.
bool ReplayServer::read_account(NodeId source, Bytes payload, MonotonicTime now) {
  const auto request = consume_value<AccountRequest>(payload);
  if (!request || !payload.empty() || request->range.is_empty() ||
      request->query > AccountQuery::kLastEvent || request->account_id == kNoAccount) {
    return false;
  }
  const auto lookup = std::make_shared<AccountLookup>(request->account_id, request->range);
  const bool is_forward = request->query == AccountQuery::kEvents;
  const Sequence first = is_forward ? request->range.after + 1 : request->range.last;
  const Sequence end = std::min({store_.get_written_sequence(), store_.get_last_sequence(),
                                 catalog_.get_generation_end(first)});
  lookup->has_read_error = !is_retained(first);
  if (lookup->has_read_error || first > end) {
    send_account_reply(source, *request, *lookup);
    return true;
  }
  lookup->unread_range.last = std::min(request->range.last, end);
  const auto run_lookup = [lookup, query = request->query](TradeJournalReader& reader) {
    switch (query) {
      case AccountQuery::kEvents:
        return lookup->read_events(reader);
      case AccountQuery::kChange:
        return lookup->read_change(reader);
      case AccountQuery::kLastEvent:
        return lookup->read_last_event(reader);
    }
  };
  reads_.add_read(source, {run_lookup, [=, this] { send_account_reply(source, *request, *lookup); },
                           now + ReplayQueue::kRequestTimeout});
  return true;
}

void ReplayServer::send_account_reply(NodeId destination, const AccountRequest& request,
                                      const AccountLookup& lookup) {
  const bool is_forward = request.query == AccountQuery::kEvents;
  const SequenceRange unread_range = lookup.unread_range;
  const SequenceRange range = is_forward ? SequenceRange{request.range.after, unread_range.after}
                                         : SequenceRange{unread_range.last, request.range.last};
  AccountReply reply{request, range, lookup.change};
  reply.next_day_start = catalog_.find_next_day_start(range.last);
  if (lookup.has_read_error && range.is_empty()) {
    const Sequence unreadable_sequence = is_forward ? range.last + 1 : range.last;
    repairer_.on_read_error(unreadable_sequence);
    reply.status = get_refusal_status(unreadable_sequence);
    reply.refused_end = find_final_refusal_end(unreadable_sequence).value_or(Sequence{});
    reply.next_day_start = catalog_.find_next_day_start(unreadable_sequence);
    refusal_count_.add();
  }
  EventSpan events{lookup.events};
  do {
    const EventSpan part =
        consume_prefix(events, get_array_capacity<AccountReply, StreamEvent>(context_.config));
    reply.is_last_part = events.empty();
    reply.range.last = events.empty() ? range.last : part.back().sequence;
    context_.transport.send(destination, MessageKind::kAccountReply, to_bytes(reply),
                            std::as_bytes(part));
    reply.range.after = reply.range.last;
  } while (!events.empty());
  history_count_.add(lookup.events.size());
}

RangeStatus ReplayServer::get_refusal_status(Sequence sequence) const {
  if (sequence <= catalog_.get_trimmed_sequence()) {
    return RangeStatus::kTrimmed;
  }
  return catalog_.get_lost_ranges().find_range(sequence) ? RangeStatus::kLost
                                                         : RangeStatus::kUnavailable;
}

std::optional<Sequence> ReplayServer::find_final_refusal_end(Sequence sequence) const {
  if (sequence <= catalog_.get_trimmed_sequence()) {
    return catalog_.get_trimmed_sequence();
  }
  const auto range = catalog_.get_lost_ranges().find_range(sequence);
  return range ? std::optional{range->last} : std::nullopt;
}

/// An earlier generation's files can have events after its end, which are void.
bool ReplayServer::is_retained(Sequence sequence) const {
  return SequenceRange{catalog_.get_trimmed_sequence(), catalog_.get_generation_end(sequence)}
      .contains(sequence);
}

void ReplayServer::refuse_range(NodeId destination, RangeHeader header) {
  header.status = get_refusal_status(header.range.after + 1);
  header.range.last = find_final_refusal_end(header.range.after + 1).value_or(header.range.last);
  send_range(destination, MessageKind::kRetransmitReply, header, {});
  refusal_count_.add();
}

std::size_t ReplayServer::send_history(HistoryTask task) {
  const auto find_event = [this](Sequence sequence) { return store_.find_recent_events(sequence); };
  events_.clear();
  HistoryTask journal_task = task;
  journal_task.queries = walk_chains(task.queries, find_event, kMaxChainEventsPerStep, events_);
  send_history_events(task, events_);
  if (!task.queries.empty()) {
    queue_history_task(task);
  }
  if (!journal_task.queries.empty()) {
    read_journaled_chains(std::move(journal_task));
  }
  return events_.size() * kCostPerChainEvent;
}

void ReplayServer::read_journaled_chains(HistoryTask task) {
  HistoryTask refused_task = task;
  const auto is_missing = [&](const HistoryQuery& query) { return !is_retained(query.range.last); };
  std::erase_if(refused_task.queries, std::not_fn(is_missing));
  refuse_queries(refused_task);
  std::erase_if(task.queries, is_missing);
  if (task.queries.empty()) {
    return;
  }
  const auto selection = std::make_shared<ChainSelection>(task.queries);
  const auto send_reply = [=, this]() mutable {
    send_history_events(task, selection->events);
    task.queries = std::move(selection->failed_queries);
    refuse_queries(task);
    if (selection->unreadable_sequence) {
      repairer_.on_read_error(*selection->unreadable_sequence);
    }
    task.queries = std::move(selection->queries);
    if (!task.queries.empty()) {
      read_journaled_chains(std::move(task));
    }
  };
  reads_.add_read(task.source, {[selection](TradeJournalReader& reader) {
                                  selection->read_journal(reader, kMaxChainEventsPerStep);
                                },
                                send_reply, poll_time_ + ReplayQueue::kRequestTimeout});
}

void ReplayServer::send_history_events(const HistoryTask& task,
                                       const std::vector<StreamEvent>& events) {
  send_array(context_.transport, task.source, MessageKind::kHistoryReply,
             HistoryHeader{.request_time = task.request_time}, events,
             get_array_capacity<HistoryHeader, StreamEvent>(context_.config));
  history_count_.add(events.size());
}

void ReplayServer::refuse_queries(const HistoryTask& task) {
  std::map<RangeStatus, std::vector<HistoryQuery>> refusals;
  for (const HistoryQuery& query : task.queries) {
    refusals[get_refusal_status(query.range.last)].push_back(query);
  }
  for (const auto& [status, queries] : refusals) {
    send_array(context_.transport, task.source, MessageKind::kHistoryReply,
               HistoryHeader{.status = status, .request_time = task.request_time}, queries,
               kMaxHistoryQueryCount);
  }
  refusal_count_.add(task.queries.size());
}

std::size_t ReplayServer::send_reference(NodeId destination, const ReferenceRequest& request) {
  const std::size_t capacity = get_array_capacity<RangeHeader, StreamEvent>(context_.config);
  const std::vector<StreamEvent> events = state_.read_reference_events(request.after, capacity);
  const Sequence last =
      events.size() == capacity ? events.back().sequence : store_.get_last_sequence();
  send_range(destination, MessageKind::kReferenceReply,
             {.request_time = request.request_time, .range = {request.after, last}}, events);
  return events.size();
}

/// Returns std::nullopt if `destination` is due every event.
std::optional<GatewayId> ReplayServer::get_partition(NodeId destination) const {
  return is_partitioned(context_.config, destination) ? std::optional{GatewayId{destination.index}}
                                                      : std::nullopt;
}

void ReplayServer::send_range(NodeId destination, MessageKind kind, RangeHeader header,
                              EventSpan events) {
  header.last_sequence = store_.get_last_sequence();
  kestrel::send_range({context_.transport, context_.config.get_max_payload_size(), packet_},
                      destination, kind, header, events);
}

}  // namespace kestrel
