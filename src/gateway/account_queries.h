#pragma once

#include <optional>

#include "gateway/gateway_context.h"
#include "stream/client/stream_subscriber.h"

namespace kestrel::gateway {

/// Answers Account Query requests in order: the next order id, the balance, and the executions that
/// a client missed before this session. A query waits for its account and never times out.
class AccountQueries {
 public:
  AccountQueries(GatewayContext& context, StreamSubscriber& stream);

  void submit_query(Account& account, const ouch::AccountQuery& request);
  void answer_queries(Account& account);
  void on_executions_loaded(Account& account, std::optional<EventSpan> reports);
  void discard_queries(Account& account);

 private:
  /// Returns false if the client has missed nothing.
  bool start_execution_load(Account& account, const ouch::ExecutionCursor& cursor);
  void cancel_execution_load(Account& account);
  void answer_oldest_query(Account& account, bool is_history_unavailable);
  void add_balance(const Account& account, ouch::AccountQueryResponse& response) const;

  GatewayContext& context_;
  StreamSubscriber& stream_;
  std::size_t waiting_count_ = 0;
  std::uint64_t load_count_ = 0;
  Metric& restated_count_;
  Metric& history_failure_count_;
};

}  // namespace kestrel::gateway
