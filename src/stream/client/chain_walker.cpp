#include "stream/client/chain_walker.h"

#include <array>

#include "stream/client/range_fetcher.h"
#include "stream/send_array.h"

namespace kestrel {
namespace {

constexpr std::size_t kStepsPerWalk = 8;  // The cost of completing a walk, or of requesting a page.
/// Orders wait for a poll, and nothing waits for a background walk.
constexpr std::size_t kStepsPerBackgroundEvent = 8;

}  // namespace

ChainWalker::ChainWalker(const NodeContext& context, const EventRing& retention,
                         ReplicaSelector& selector)
    : transport_{context.transport},
      retention_{retention},
      selector_{selector},
      query_count_{context.metrics.add_counter(
          "stream_history_queries_total", "Requests for an account's events older than retention")},
      failure_count_{context.metrics.add_counter("stream_history_failures_total",
                                                 "Account chains that no replica could supply")},
      malformed_count_{add_malformed_counter(context.metrics)} {}

ChainWalker::WalkId ChainWalker::start_walk(AccountId account_id, SequenceRange range,
                                            EventVisitor visit_event,
                                            CompletionHandler on_completion,
                                            std::uint32_t max_attempt_count) {
  const WalkId walk_id{account_id, ++walk_count_};
  walks_.emplace(walk_id,
                 Walk{range, std::move(visit_event), std::move(on_completion), max_attempt_count});
  ready_walk_ids_.push_back(walk_id);
  return walk_id;
}

void ChainWalker::cancel_walk(WalkId walk_id) {
  walks_.erase(walk_id);
  requests_.remove_request(walk_id);
}

/// Visits the walks that wait for a replica to supply the account's event `sequence`.
void ChainWalker::visit_fetching_walks(AccountId account_id, Sequence sequence, auto&& visit_walk) {
  auto entry = walks_.lower_bound({account_id, 0});
  for (; entry != walks_.end() && entry->first.account_id == account_id; ++entry) {
    if (entry->second.range.last == sequence && requests_.contains(entry->first)) {
      visit_walk(entry->first, entry->second);
    }
  }
}

void ChainWalker::on_reply(const Datagram& datagram, MonotonicTime now) {
  Bytes payload = datagram.payload;
  const auto header = consume_value<HistoryHeader>(payload);
  const bool has_events = header && header->status == RangeStatus::kOk;
  std::vector<HistoryQuery> refused_queries;
  if (!header || datagram.source.role != Role::kSequencer ||
      !(has_events ? decode_array(payload, reply_events_)
                   : decode_array(payload, refused_queries))) {
    malformed_count_.add();
    return;
  }
  timer_.on_reply(header->request_time, now);
  if (has_events) {
    selector_.on_reply(datagram.source);
    for (const StreamEvent& event : reply_events_) {
      on_fetched_event(event);
    }
  }
  for (const HistoryQuery& query : refused_queries) {
    on_refusal(query, datagram.source, header->status, now);
  }
}

void ChainWalker::on_poll(MonotonicTime now) {
  const std::size_t max_step_count = budget_.start_poll(now);
  run_ready_walks(max_step_count);
  if (!requests_.is_empty()) {
    send_requests(now, max_step_count / kStepsPerWalk);
  }
}

void ChainWalker::advance_walk(Walk& walk, const StreamEvent& event) {
  walk.range.last = walk.visit_event(event) ? event.previous_sequence : Sequence{};
}

void ChainWalker::run_ready_walks(std::size_t max_step_count) {
  // Newest first: the walk that a completion handler starts, to catch up with the live stream,
  // then ends before the stream advances again.
  for (std::size_t step = 0; step < max_step_count && !ready_walk_ids_.empty();
       step += kStepsPerWalk) {
    const auto entry = walks_.find(ready_walk_ids_.back());
    if (entry != walks_.end()) {
      step += walk_retention(entry->second, max_step_count - step);
      if (step >= max_step_count) {
        return;
      }
    }
    ready_walk_ids_.pop_back();
    if (entry == walks_.end()) {
      continue;
    }
    if (entry->second.range.is_empty() || entry->second.has_failed) {
      const Walk walk = std::move(walks_.extract(entry).mapped());
      walk.on_completion(!walk.has_failed);
    } else {
      requests_.add_request(entry->first);
    }
  }
}

/// Returns the number of steps used.
std::size_t ChainWalker::walk_retention(Walk& walk, std::size_t max_count) const {
  const std::size_t steps_per_event = walk.max_attempt_count == 0 ? kStepsPerBackgroundEvent : 1;
  std::size_t count = 0;
  for (; count < max_count && !walk.range.is_empty(); count += steps_per_event) {
    const EventSpan events = retention_.find_events(walk.range.last);
    if (events.empty()) {
      break;
    }
    advance_walk(walk, events.front());
  }
  return count;
}

void ChainWalker::send_requests(MonotonicTime now, std::size_t max_count) {
  std::array<std::vector<HistoryQuery>, kReplicaCount> queries;
  std::vector<WalkId> failed_walk_ids;
  requests_.send_due_requests(
      now, timer_.get_timeout(),
      [&](WalkId walk_id) {
        Walk& walk = walks_.at(walk_id);
        if (walk.attempt_count == walk.max_attempt_count) {
          failed_walk_ids.push_back(walk_id);
          return;
        }
        const NodeId replica = selector_.select_replica(walk.attempt_count++);
        queries[replica.replica_index].push_back({walk.range, walk_id.account_id, walk.page_size});
        walk.expected_count = walk.page_size;
        query_count_.add();
      },
      max_count);
  for (const WalkId walk_id : failed_walk_ids) {
    fail_walk(walk_id);
  }
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    send_array(transport_, make_sequencer_node(index), MessageKind::kHistoryRequest,
               HistoryHeader{.request_time = now}, queries[index], kMaxHistoryQueryCount);
  }
}

void ChainWalker::on_fetched_event(const StreamEvent& event) {
  visit_fetching_walks(event.account_id, event.sequence, [&](WalkId walk_id, Walk& walk) {
    advance_walk(walk, event);
    walk.attempt_count = 0;
    walk.refusals = {};
    if (walk.range.is_empty()) {
      resume_walk(walk_id);
    } else if (--walk.expected_count == 0) {
      walk.page_size = std::min(walk.page_size * 4, kMaxHistoryEventCount);
      requests_.add_request(walk_id);
    }
  });
}

/// Unless the refusal is final, the request is repeated after its timeout.
void ChainWalker::on_refusal(const HistoryQuery& query, NodeId replica, RangeStatus status,
                             MonotonicTime now) {
  visit_fetching_walks(query.account_id, query.range.last, [&](WalkId walk_id, Walk& walk) {
    walk.refusals.on_refusal(replica, status, now);
    if (walk.attempt_count < kMaxRefusedAttemptCount) {
      requests_.add_request(walk_id);
    } else if (walk.refusals.is_final()) {
      fail_walk(walk_id);
    }
  });
}

void ChainWalker::fail_walk(WalkId walk_id) {
  walks_.at(walk_id).has_failed = true;
  failure_count_.add();
  resume_walk(walk_id);
}

void ChainWalker::resume_walk(WalkId walk_id) {
  requests_.remove_request(walk_id);
  ready_walk_ids_.push_back(walk_id);
}

}  // namespace kestrel
