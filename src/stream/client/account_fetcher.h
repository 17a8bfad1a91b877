#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "core/node_context.h"
#include "stream/client/refusal_tracker.h"
#include "stream/client/replica_selector.h"
#include "stream/client/request_window.h"
#include "stream/client/retry_timer.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// The answer to a part of an AccountRequest.
struct AccountPage {
  bool is_trimmed = false;     // No replica has the next event. Only the last two fields are set.
  SequenceRange unread_range;  // What remains of the request's range.
  std::vector<StreamEvent> events;
  AccountChange change;
  // The lowest that any replica reported; see AccountReply. Without `is_trimmed`, a backward query
  // has the first day start after its range.
  Sequence refused_end = kMaxSequence;
  Sequence next_day_start = kMaxSequence;
};

/// Queries the account index of the sequencer replicas' journals, a page at a time.
class AccountFetcher {
 public:
  struct QueryId {
    AccountId account_id{};
    std::uint64_t number = 0;  // 0 identifies no query.

    auto operator<=>(const QueryId&) const = default;
  };
  /// May start and cancel queries.
  using PageHandler = std::function<void(const AccountPage&)>;

  AccountFetcher(const NodeContext& context, ReplicaSelector& selector);

  /// Leads to one call of `on_page`, in a later on_reply or on_poll. Retries until a replica
  /// answers.
  QueryId start_query(const AccountRequest& request, PageHandler on_page);
  /// Does nothing if the query has ended.
  void cancel_query(QueryId query_id);

  /// Handles a kAccountReply.
  void on_reply(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now);
  [[nodiscard]] bool is_idle() const { return queries_.empty(); }

 private:
  struct Query {
    AccountRequest request;
    PageHandler on_page;
    AccountPage page;
    std::uint32_t attempt_count = 0;
    MonotonicTime request_time;
    RefusalTracker refusals;
  };

  void complete_query(QueryId query_id);
  /// Returns whether the page is complete.
  bool add_reply(QueryId query_id, Query& query, NodeId replica, const AccountReply& reply,
                 MonotonicTime now);

  Transport& transport_;
  ReplicaSelector& selector_;
  std::map<QueryId, Query> queries_;
  RequestWindow<QueryId> requests_{16};
  RetryTimer timer_{10ms};
  std::uint64_t query_count_ = 0;
  std::vector<StreamEvent> reply_events_;
  Metric& malformed_count_;
};

}  // namespace kestrel
