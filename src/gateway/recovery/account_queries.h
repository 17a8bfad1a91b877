#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <optional>

#include "gateway/account/account.h"
#include "gateway/account_port.h"
#include "stream/client/stream_subscriber.h"

namespace kestrel::gateway {

/// Answers Account Query requests in order: the next order id, the balance, and the executions that
/// a client missed before this session. A query waits for its account and never times out.
class AccountQueries {
 public:
  AccountQueries(const AccountContext& context, StreamSubscriber& stream);

  void submit_query(const Account& account, Client& client, const ouch::AccountQuery& request);
  /// Call it after each change of the account's state. Returns whether a query is still waiting.
  bool answer_queries(const Account& account);
  void on_execution_page(const Account& account, std::uint64_t tag, EventSpan reports,
                         ReplayStatus status);
  void discard_queries(const Account& account);

 private:
  struct Query {
    ouch::AccountQuery request;
    MonotonicTime arrival_time;
  };

  /// Exists from an account's first query.
  struct Queue {
    Client* client = nullptr;
    std::list<Query> queries;
    std::uint64_t load_tag = 0;      // Of the execution load for the oldest query; 0 for none.
    bool is_cursor_missing = false;  // The client asked for its cursor while it was killed.
  };

  /// Returns false if the client has missed nothing.
  bool start_execution_load(const Account& account, Queue& queue,
                            const ouch::ExecutionCursor& cursor);
  void cancel_execution_load(const Account& account, Queue& queue);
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
