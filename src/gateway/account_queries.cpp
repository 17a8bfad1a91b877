#include "gateway/account_queries.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "gateway/session.h"

namespace kestrel::gateway {
namespace {

// A query is rejected only if both limits are reached.
constexpr std::size_t kMaxWaitingQueries = 1 << 14;
constexpr std::size_t kGuaranteedQueriesPerAccount = 2;

ouch::ExecutionCursor make_fence_cursor(const Account& account) {
  ouch::ExecutionCursor cursor{};
  std::ranges::transform(account.fence_positions, cursor.begin(), &FencePosition::execution_count);
  return cursor;
}

ouch::Executed make_executed(const TradeReport& report) {
  return {.timestamp = ouch::to_timestamp(report.time),
          .order_id = report.order_id,
          .quantity = report.quantity,
          .price = to_underlying(report.price),
          .liquidity = report.liquidity,
          .match_number = report.match_number};
}

}  // namespace

AccountQueries::AccountQueries(GatewayContext& context, StreamSubscriber& stream)
    : context_{context},
      stream_{stream},
      restated_count_{context.node.metrics.add_counter("gateway_restated_executions_total",
                                                       "Missed executions sent to clients")},
      history_failure_count_{context.node.metrics.add_counter(
          "gateway_history_unavailable_total", "Queries for executions that are not retained")} {}

void AccountQueries::submit_query(Account& account, const ouch::AccountQuery& request) {
  const bool is_full = waiting_count_ >= kMaxWaitingQueries &&
                       account.queries.size() >= kGuaranteedQueriesPerAccount;
  if (is_full || request.unsupported_option) {
    const auto reason = is_full ? RejectReason::kOverloaded : RejectReason::kUnsupportedOption;
    send_report(account, ouch::Rejected{.timestamp = context_.get_timestamp(), .reason = reason});
    return;
  }
  account.queries.push_back({request, context_.now.monotonic});
  ++waiting_count_;
  answer_queries(account);
}

void AccountQueries::answer_queries(Account& account) {
  const bool is_active = account.state == AccountState::kActive;
  if (!is_active) {
    cancel_execution_load(account);
  }
  while (!account.queries.empty() && account.execution_load_tag == 0) {
    const auto& [request, arrival_time] = account.queries.front();
    const bool is_state_known =
        is_active || account.state == AccountState::kMoved || account.was_killed_at(arrival_time);
    // The restatement of an aborted session may be incomplete, so it must get no end marker.
    if (!is_state_known || account.session->state == SessionState::kAborted) {
      return;
    }
    if (is_active && request.execution_cursor &&
        start_execution_load(account, *request.execution_cursor)) {
      return;
    }
    answer_oldest_query(account, /*is_history_unavailable=*/false);
  }
}

void AccountQueries::on_executions_loaded(Account& account, std::optional<EventSpan> reports) {
  account.execution_load_tag = 0;
  context_.accounts.mark_changed(account);
  if (account.state != AccountState::kActive) {
    return;  // The end marker would lack its cursor. A later activation repeats the load.
  }
  for (const StreamEvent& event : reports.value_or(EventSpan{})) {
    send_restated_report(account, make_executed(event.get_body<TradeReport>()));
    restated_count_.add();
  }
  history_failure_count_.add(reports ? 0 : 1);
  answer_oldest_query(account, /*is_history_unavailable=*/!reports);
}

void AccountQueries::discard_queries(Account& account) {
  cancel_execution_load(account);
  waiting_count_ -= account.queries.size();
  account.queries.clear();
}

bool AccountQueries::start_execution_load(Account& account, const ouch::ExecutionCursor& cursor) {
  std::vector<ExecutionRange> ranges;
  for (std::size_t index = 0; index < account.fence_positions.size(); ++index) {
    const FencePosition& fence = account.fence_positions[index];
    if (fence.execution_count > cursor[index]) {
      ranges.push_back({fence.last_match_number, fence.execution_count - cursor[index]});
    }
  }
  if (ranges.empty()) {
    return false;
  }
  account.execution_load_tag = ++load_count_;
  stream_.load_executions(account.execution_load_tag, account.id, account.ledger.last_sequence,
                          ranges);
  return true;
}

void AccountQueries::cancel_execution_load(Account& account) {
  if (account.execution_load_tag != 0) {
    stream_.cancel_execution_load(std::exchange(account.execution_load_tag, 0), account.id);
  }
}

void AccountQueries::answer_oldest_query(Account& account, bool is_history_unavailable) {
  const ouch::AccountQuery& request = account.queries.front().request;
  const OrderId highest_order_id =
      std::max(account.highest_order_id, account.holds.highest_order_id);
  ouch::AccountQueryResponse response{.timestamp = context_.get_timestamp(),
                                      .next_order_id = OrderId{to_underlying(highest_order_id) + 1},
                                      .is_history_unavailable = is_history_unavailable};
  if (request.is_restated && account.state == AccountState::kActive) {
    response.execution_cursor = make_fence_cursor(account);
    response.epoch = account.epoch;
  } else if (request.is_restated) {
    account.is_cursor_missing = true;
  }
  if (request.is_restated || request.is_balance_query) {
    response.trading_day = stream_.get_reference_data().get_market_state().day_number;
  }
  if (request.is_balance_query) {
    add_balance(account, response);
  }
  send_report(account, response);
  account.queries.pop_front();
  --waiting_count_;
}

// P3: the ledger is exact at the sequence that the response names. The ledger of a killed account
// gets no further events, so it is exact only at its newest one.
void AccountQueries::add_balance(const Account& account,
                                 ouch::AccountQueryResponse& response) const {
  const bool is_loaded = account.ledger.epoch != Epoch{} && account.unfenced_engines.none();
  if (!is_loaded || account.state == AccountState::kMoved) {
    return;
  }
  response.balance = account.ledger.balance;
  response.reserved = account.exposure.get_reserved(account.ledger);
  response.filled = account.ledger.filled;
  response.stream_sequence =
      account.has_ledger ? stream_.get_applied_sequence() : account.ledger.last_sequence;
  response.epoch = account.ledger.epoch;
}

}  // namespace kestrel::gateway
