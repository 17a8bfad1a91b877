#include "gateway/recovery/account_queries.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace kestrel::gateway {
namespace {

// A query is rejected only if both limits are reached.
constexpr std::size_t kMaxWaitingQueries = 1 << 14;
constexpr std::size_t kGuaranteedQueriesPerAccount = 2;

ouch::ExecutionCursor make_fence_cursor(const Account& account, std::uint8_t generation) {
  ouch::ExecutionCursor cursor{};
  std::ranges::transform(account.get_first_fence_replies(), cursor.begin(),
                         [&](const FenceReply& reply) {
                           return get_generation_base(generation) + reply.execution_count;
                         });
  return cursor;
}

ClientReport make_restated_execution(const TradeReport& report) {
  return {.type = ReportType::kExecuted,
          .is_restated = true,
          .code = static_cast<std::uint16_t>(report.liquidity),
          .time = report.time,
          .order_id = report.order_id,
          .quantity = report.quantity,
          .price = report.price,
          .reference = to_underlying(report.match_number)};
}

// P3: the ledger is exact at the sequence that the response names.
void add_balance(const Account& account, ouch::AccountQueryResponse& response) {
  response.reserved = account.get_reserved();
  if (response.reserved) {
    const AccountLedger& ledger = account.get_ledger();
    response.balance = ledger.balance;
    response.filled = ledger.filled;
    response.stream_sequence = account.get_ledger_sequence();
    response.epoch = ledger.epoch;
  }
}

}  // namespace

AccountQueries::AccountQueries(const AccountContext& context, StreamSubscriber& stream)
    : context_{context},
      stream_{stream},
      restated_count_{context.metrics.registry.add_counter("gateway_restated_executions_total",
                                                           "Missed executions sent to clients")},
      history_failure_count_{context.metrics.registry.add_counter(
          "gateway_history_unavailable_total", "Queries for executions that are not retained")} {}

void AccountQueries::submit_query(const Account& account, Client& client,
                                  const ouch::AccountQuery& request) {
  Queue& queue = queues_[&account];
  queue.client = &client;
  const bool is_full =
      waiting_count_ >= kMaxWaitingQueries && queue.queries.size() >= kGuaranteedQueriesPerAccount;
  if (is_full || request.unsupported_option) {
    const auto reason = is_full ? RejectReason::kOverloaded : RejectReason::kUnsupportedOption;
    account.get_client().send_report({.type = ReportType::kRejected,
                                      .code = to_underlying(reason),
                                      .time = context_.now.wall,
                                      .attributes = {ouch::kBlankClientOrderId}});
    return;
  }
  queue.queries.push_back({request, context_.now.monotonic});
  ++waiting_count_;
  answer_queries(account);
}

bool AccountQueries::answer_queries(const Account& account) {
  const auto entry = queues_.find(&account);
  if (entry == queues_.end()) {
    return false;
  }
  Queue& queue = entry->second;
  const AccountState state = account.get_state();
  if (state != AccountState::kActive) {
    cancel_execution_load(account, queue);
  }
  if (queue.is_cursor_missing && state != AccountState::kKilled && state != AccountState::kMoved) {
    // Only a new session recovers the executions.
    account.get_client().send_report({.type = ReportType::kAborted});
  }
  while (!queue.queries.empty() && queue.load_tag == 0) {
    const auto& [request, arrival_time] = queue.queries.front();
    const bool is_active = state == AccountState::kActive;
    if (!is_active && state != AccountState::kMoved && !account.was_killed_at(arrival_time)) {
      break;
    }
    if (!is_active || !request.execution_cursor ||
        !start_execution_load(account, queue, *request.execution_cursor)) {
      answer_oldest_query(account, queue, /*is_history_unavailable=*/false);
    }
  }
  return !queue.queries.empty();
}

void AccountQueries::on_execution_page(const Account& account, std::uint64_t tag, EventSpan reports,
                                       ReplayStatus status) {
  const auto entry = queues_.find(&account);
  if (entry == queues_.end() || entry->second.load_tag != tag) {
    return;
  }
  Queue& queue = entry->second;
  if (account.get_state() != AccountState::kActive) {
    cancel_execution_load(account, queue);
    return;  // The end marker would lack its cursor. A later activation repeats the load.
  }
  for (const StreamEvent& event : reports) {
    account.get_client().send_report(make_restated_execution(event.get_body<TradeReport>()));
    restated_count_.add();
  }
  if (status == ReplayStatus::kMore) {
    stream_.continue_execution_replay(tag, account.get_id());
    return;
  }
  queue.load_tag = 0;
  const bool is_unavailable = status == ReplayStatus::kUnavailable;
  history_failure_count_.add(is_unavailable ? 1 : 0);
  answer_oldest_query(account, queue, is_unavailable);
}

void AccountQueries::discard_queries(const Account& account) {
  if (const auto entry = queues_.find(&account); entry != queues_.end()) {
    cancel_execution_load(account, entry->second);
    waiting_count_ -= entry->second.queries.size();
    queues_.erase(entry);
  }
}

bool AccountQueries::start_execution_load(const Account& account, Queue& queue,
                                          const ouch::ExecutionCursor& cursor) {
  std::vector<ExecutionPosition> positions;
  for (const FenceReply& reply : account.get_first_fence_replies()) {
    positions.push_back({reply.last_match_number, reply.execution_count});
  }
  if (!has_missed_executions(positions, cursor, stream_.get_cursor_generation())) {
    return false;
  }
  queue.load_tag = ++load_count_;
  stream_.replay_missed_executions(queue.load_tag, account.get_id(),
                                   account.get_ledger().last_sequence, positions, cursor);
  return true;
}

void AccountQueries::cancel_execution_load(const Account& account, Queue& queue) {
  if (queue.load_tag != 0) {
    stream_.cancel_execution_load(std::exchange(queue.load_tag, 0), account.get_id());
  }
}

void AccountQueries::answer_oldest_query(const Account& account, Queue& queue,
                                         bool is_history_unavailable) {
  const ouch::AccountQuery& request = queue.queries.front().request;
  ouch::AccountQueryResponse response{
      .timestamp = ouch::to_timestamp(context_.now.wall),
      .next_order_id = OrderId{to_underlying(account.get_highest_order_id()) + 1},
      .account_index = request.account_index,
      .is_history_unavailable = is_history_unavailable};
  if (request.is_restated && account.get_state() == AccountState::kActive) {
    response.execution_cursor = make_fence_cursor(account, stream_.get_cursor_generation());
    response.epoch = account.get_epoch();
  } else if (request.is_restated) {
    queue.is_cursor_missing = true;
  }
  if (request.is_restated || request.is_balance_query) {
    response.trading_day = context_.reference_data.get_market_state().day_number;
  }
  if (request.is_balance_query) {
    add_balance(account, response);
  }
  queue.client->on_query_answer(response);
  queue.queries.pop_front();
  --waiting_count_;
}

}  // namespace kestrel::gateway
