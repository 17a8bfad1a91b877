#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "core/node_context.h"
#include "stream/client/poll_budget.h"
#include "stream/client/refusal_tracker.h"
#include "stream/client/replica_selector.h"
#include "stream/client/request_window.h"
#include "stream/client/retry_timer.h"
#include "stream/event_ring.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// Visits an account's events from newest to oldest by their `previous_sequence`: in retention
/// where possible, and otherwise from the sequencer's replicas. The chain proves completeness.
class ChainWalker {
 public:
  struct WalkId {
    AccountId account_id{};
    std::uint64_t number = 0;  // 0 identifies no walk.

    auto operator<=>(const WalkId&) const = default;
  };
  /// Returns whether to continue. Must not call the walker.
  using EventVisitor = std::function<bool(const StreamEvent&)>;
  /// `is_complete` is false if no replica could supply an event. May start and cancel walks.
  using CompletionHandler = std::function<void(bool is_complete)>;

  /// A node without retention passes an empty ring.
  ChainWalker(const NodeContext& context, const EventRing& retention, ReplicaSelector& selector);

  /// Walks the account's events in `range`, whose `last` is one of them or 0. The callbacks run in
  /// later calls of on_reply and on_poll. The walk fails at a trimmed or lost event, or once
  /// `max_attempt_count` requests in a row have brought no event. With 0, it is a background
  /// walk, which reads only retention and visits fewer events in each poll.
  WalkId start_walk(AccountId account_id, SequenceRange range, EventVisitor visit_event,
                    CompletionHandler on_completion, std::uint32_t max_attempt_count = UINT32_MAX);
  /// Does nothing if the walk has ended.
  void cancel_walk(WalkId walk_id);

  /// Handles a kHistoryReply.
  void on_reply(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now);
  [[nodiscard]] const EventRing& get_retention() const { return retention_; }
  [[nodiscard]] bool is_idle() const { return walks_.empty(); }
  [[nodiscard]] bool has_deferred_work() const { return !ready_walk_ids_.empty(); }

 private:
  struct Walk {
    SequenceRange range;  // Not visited yet.
    EventVisitor visit_event;
    CompletionHandler on_completion;
    std::uint32_t max_attempt_count = 0;
    std::uint32_t page_size = 32;              // Grows, so that only long chains get large replies.
    std::uint32_t expected_count = page_size;  // Events left in the requested page.
    std::uint32_t attempt_count = 0;
    RefusalTracker refusals;  // Of the next event.
    bool has_failed = false;
  };

  static void advance_walk(Walk& walk, const StreamEvent& event);
  void run_ready_walks(std::size_t max_step_count);
  std::size_t walk_retention(Walk& walk, std::size_t max_count) const;
  void send_requests(MonotonicTime now, std::size_t max_count);
  void on_fetched_event(const StreamEvent& event);
  void on_refusal(const HistoryQuery& query, NodeId replica, RangeStatus status, MonotonicTime now);
  void fail_walk(WalkId walk_id);
  void resume_walk(WalkId walk_id);
  void visit_fetching_walks(AccountId account_id, Sequence sequence, auto&& visit_walk);

  Transport& transport_;
  const EventRing& retention_;
  ReplicaSelector& selector_;
  std::map<WalkId, Walk> walks_;  // Each is in `ready_walk_ids_` or in `requests_`.
  std::vector<WalkId> ready_walk_ids_;
  RequestWindow<WalkId> requests_{256};
  PollBudget budget_{250ns};  // For each step of a walk, which can miss the cache.
  RetryTimer timer_{5ms};
  std::uint64_t walk_count_ = 0;
  std::vector<StreamEvent> reply_events_;
  Metric& query_count_;
  Metric& failure_count_;
  Metric& malformed_count_;
};

}  // namespace kestrel
