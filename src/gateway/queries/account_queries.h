#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <optional>
#include <vector>

#include "gateway/account/account.h"
#include "gateway/account_port.h"
#include "stream/client/stream_subscriber.h"

namespace kestrel::gateway {

/// Answers Account Query requests in order, and replays the executions that precede a session:
/// those after a client's cursor, or the whole day's. A query waits for its account and for any
/// replay, and never times out. A replay proceeds one page at a time, as the client reads.
class AccountQueries {
 public:
  AccountQueries(const AccountContext& context, StreamSubscriber& stream);

  /// After a Restated query, the replay of the day sends no execution. It still leads to kFenced
  /// and kReplayed.
  void submit_query(const Account& account, Client& client, const ouch::AccountQuery& request);
  /// Leads to kFenced, the day's executions and kReplayed. It precedes the account's queries.
  /// `has_restated_query` tells whether the session has sent one, for any account.
  void replay_day(const Account& account, Client& client, bool has_restated_query);
  /// Call it after each change of the account's state. Returns whether a query or the replay of the
  /// day is still waiting.
  bool answer_queries(const Account& account);
  void on_execution_page(const Account& account, std::uint64_t tag, EventSpan reports,
                         std::span<const Epoch> epochs, ReplayStatus status, Sequence day_start);
  void discard_queries(const Account& account);

  /// Returns whether the oldest waiting query is for a position.
  [[nodiscard]] bool needs_positions(const Account& account) const;
  /// Returns whether the replay of the day has yet to send kFenced.
  [[nodiscard]] bool is_waiting_for_fence(const Account& account) const;
  /// Sends kFenced with `order_id` for a moved account, unless its fence replies came first.
  void report_highest_order_id(const Account& account, OrderId order_id, bool is_lower_bound);

  /// Returns the highest order id in the replay of the day, or std::nullopt until that has ended.
  [[nodiscard]] std::optional<OrderId> find_executed_order_id(const Account& account) const;

 private:
  enum class DayReplay : std::uint8_t { kNone, kWaitingForFence, kFenced };

  struct Query {
    ouch::AccountQuery request;
    MonotonicTime arrival_time;
  };

  /// The replay in progress: of the day if one is due, else of the oldest query.
  struct Load {
    std::uint64_t tag = 0;  // 0 for none.
    std::uint32_t day_number = 0;
    bool has_sent_reports = false;
    bool is_paused = false;
  };

  /// Exists from an account's first query or replay.
  struct Queue {
    Client* client = nullptr;
    std::list<Query> queries;
    Load load;
    DayReplay day_replay = DayReplay::kNone;
    bool has_restated_query = false;
    bool is_day_incomplete = false;
    bool is_fence_report_due = false;  // kFenced follows the executions, which supply its id.
    OrderId highest_executed_id{};

    /// Returns whether the client has yet to receive the replay of the day.
    [[nodiscard]] bool is_day_output_due() const {
      return day_replay != DayReplay::kNone && !has_restated_query;
    }
  };

  /// Returns false if the load was canceled, because its account or day has changed.
  bool validate_load(const Account& account, Queue& queue);
  void cancel_load(const Account& account, Queue& queue);
  void advance_day_replay(const Account& account, Queue& queue);
  [[nodiscard]] bool can_answer_oldest_query(const Account& account, const Queue& queue) const;
  void report_fence(const Account& account, const Queue& queue) const;
  [[nodiscard]] bool may_have_day_executions(const Account& account) const;
  [[nodiscard]] bool needs_replay(const Account& account, const ouch::AccountQuery& request) const;
  /// Replays the executions after `cursor`, or else those of the day.
  void start_replay(const Account& account, Queue& queue,
                    const std::optional<ouch::ExecutionCursor>& cursor);
  void finish_day_replay(const Account& account, Queue& queue, bool is_history_unavailable);
  /// Adds what a client needs to tell orders with one UserRefNum apart.
  void add_order_identity(const StreamEvent& event, ClientReport& report) const;
  void reject_query(const Account& account, RejectReason reason) const;
  void answer_oldest_query(const Account& account, Queue& queue, bool is_history_unavailable);

  const AccountContext& context_;
  StreamSubscriber& stream_;
  boost::unordered_flat_map<const Account*, Queue> queues_;
  std::size_t waiting_count_ = 0;
  std::uint64_t load_count_ = 0;
  Metric& restated_count_;
  Metric& history_failure_count_;
};

}  // namespace kestrel::gateway
