#include "gateway/queries/account_queries.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace kestrel::gateway {
namespace {

// A query is rejected only if both limits are reached.
constexpr std::size_t kMaxWaitingQueries = 1 << 14;
constexpr std::size_t kGuaranteedQueriesPerAccount = 2;
// Without a new snapshot by then, a killed account's balance is that of its older StreamSequence.
constexpr Duration kKilledLedgerTimeout = 250ms;

ouch::ExecutionCursor make_fence_cursor(const Account& account, std::uint8_t generation) {
  ouch::ExecutionCursor cursor{};
  std::ranges::transform(account.get_first_fence_replies(), cursor.begin(),
                         [&](const FenceReply& reply) {
                           return get_generation_base(generation) + reply.execution_count;
                         });
  return cursor;
}

/// Returns whether every engine has replied to a fence, and none was past `day_number`.
bool is_fenced_by_day(const Account& account, std::uint32_t day_number) {
  return std::ranges::all_of(account.get_first_fence_replies(), [&](const FenceReply& reply) {
    return reply.epoch != Epoch{} && reply.day_number <= day_number;
  });
}

OrderId find_highest_fenced_id(const Account& account, std::uint32_t day_number) {
  OrderId order_id{};
  for (const FenceReply& reply : account.get_first_fence_replies()) {
    order_id =
        std::max(order_id, reply.day_number == day_number ? reply.highest_order_id : order_id);
  }
  return order_id;
}

std::vector<ExecutionPosition> get_positions(const Account& account, std::uint32_t day_number) {
  std::vector<ExecutionPosition> positions;
  for (const FenceReply& reply : account.get_first_fence_replies()) {
    positions.push_back({reply.last_match_number, reply.execution_count,
                         reply.day_number == day_number ? reply.day_execution_count : 0});
  }
  return positions;
}

ClientReport make_restated_execution(const StreamEvent& event, Sequence day_start) {
  const auto report = event.get_body<TradeReport>();
  const bool is_break = event.type == EventType::kTradeBroken;
  return {.type = is_break ? ReportType::kBroken : ReportType::kExecuted,
          .is_restated = true,
          .is_of_current_day = event.sequence > day_start,
          .code = static_cast<std::uint16_t>(report.liquidity),
          .time = report.time,
          .order_id = report.order_id,
          .quantity = report.quantity,
          .executed_quantity = is_break ? 0 : report.chain_quantity,
          .price = report.price,
          .reference = to_underlying(is_break ? event.get_body<TradeBreak>().get_match_number()
                                              : report.match_number)};
}

// P3: the ledger is exact at the sequence that the response names.
void add_balance(const Account& account, ouch::AccountQueryResponse& response) {
  response.reserved = account.get_reserved();
  if (response.reserved) {
    const AccountLedger& ledger = account.get_ledger();
    response.balance = ledger.balance;
    if (ledger.filled < kMaxFilled) {
      response.filled = ledger.filled;
    }
    if (ledger.is_net() && !account.get_risk().is_exposure_overstated()) {
      response.buy_exposure = account.get_risk().get_exposure(true);
      response.sell_exposure = account.get_risk().get_exposure(false);
    }
    response.stream_sequence = account.get_ledger_sequence();
    // An epoch identifies one session, and every login during a kill would share the kill's.
    response.epoch = account.get_epoch() == Epoch{} ? std::nullopt : std::optional{ledger.epoch};
  }
}

/// Returns whether the account has yet to load the positions that `request` needs.
bool awaits_positions(const Account& account, const ouch::AccountQuery& request) {
  const DayPositions* const positions = account.find_positions();
  return request.position_symbol &&
         (positions == nullptr || positions->get_state() < DayPositions::State::kLoaded);
}

// P3: the positions have the same events as the ledger.
void add_position(const Account& account, InstrumentId instrument_id,
                  ouch::AccountQueryResponse& response) {
  const DayPositions* const positions = account.find_positions();
  if (positions != nullptr && positions->get_state() == DayPositions::State::kLoaded) {
    const Position position = positions->get_position(instrument_id);
    response.bought_quantity = position.bought_quantity;
    response.sold_quantity = position.sold_quantity;
    response.stream_sequence = account.get_ledger_sequence();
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
  if (request.is_restated && !request.unsupported_option &&
      !std::exchange(queue.has_restated_query, true) && queue.day_replay != DayReplay::kNone) {
    cancel_load(account, queue);
  }
  const bool is_full =
      waiting_count_ >= kMaxWaitingQueries && queue.queries.size() >= kGuaranteedQueriesPerAccount;
  if (is_full || request.unsupported_option) {
    reject_query(account, is_full ? RejectReason::kOverloaded : RejectReason::kUnsupportedOption);
    return;
  }
  queue.queries.push_back({request, context_.now.monotonic});
  ++waiting_count_;
  answer_queries(account);
}

void AccountQueries::replay_day(const Account& account, Client& client, bool has_restated_query) {
  queues_[&account] = {.client = &client,
                       .day_replay = DayReplay::kWaitingForFence,
                       .has_restated_query = has_restated_query};
  answer_queries(account);
}

bool AccountQueries::answer_queries(const Account& account) {
  const auto entry = queues_.find(&account);
  if (entry == queues_.end()) {
    return false;
  }
  Queue& queue = entry->second;
  if (validate_load(account, queue) && queue.load.is_paused &&
      queue.client->request_output_capacity(account.get_client().account_index)) {
    queue.load.is_paused = false;
    stream_.continue_execution_replay(queue.load.tag, account.get_id());
  }
  if (queue.day_replay != DayReplay::kNone && queue.load.tag == 0) {
    advance_day_replay(account, queue);
  }
  while (!queue.queries.empty() && queue.load.tag == 0 && can_answer_oldest_query(account, queue)) {
    const ouch::AccountQuery& request = queue.queries.front().request;
    if (!needs_replay(account, request)) {
      answer_oldest_query(
          account, queue,
          !request.is_restated && (queue.is_day_incomplete || queue.is_day_output_due()));
    } else if (queue.client->request_output_capacity(account.get_client().account_index)) {
      start_replay(account, queue, request.execution_cursor);
    } else {
      break;
    }
  }
  return !queue.queries.empty() || queue.day_replay != DayReplay::kNone;
}

bool AccountQueries::can_answer_oldest_query(const Account& account, const Queue& queue) const {
  const auto& [request, arrival_time] = queue.queries.front();
  if (account.get_state() == AccountState::kMoved) {
    return true;
  }
  // An answer's next order id and trading day must be of the same day.
  if (!is_fenced_by_day(account, context_.day.get_number())) {
    return false;
  }
  if (!account.was_killed_at(arrival_time)) {
    return (request.is_balance_query ? account.has_exact_exposure()
                                     : account.get_state() == AccountState::kActive) &&
           !awaits_positions(account, request);
  }
  const bool has_timed_out = context_.now.monotonic - arrival_time >= kKilledLedgerTimeout;
  if (account.has_final_ledger()) {
    return !request.is_balance_query || account.get_killed_load_time() >= arrival_time ||
           has_timed_out;
  }
  // A session that has recovered does not depend on every engine.
  return account.get_reserved() && (!account.has_break_since_kill() || has_timed_out) &&
         !request.is_restated && queue.day_replay == DayReplay::kNone;
}

void AccountQueries::on_execution_page(const Account& account, std::uint64_t tag, EventSpan reports,
                                       std::span<const Epoch> epochs, ReplayStatus status,
                                       Sequence day_start) {
  const auto entry = queues_.find(&account);
  if (entry == queues_.end() || entry->second.load.tag != tag ||
      !validate_load(account, entry->second)) {
    return;
  }
  Queue& queue = entry->second;
  const bool is_output_due = queue.day_replay == DayReplay::kNone || queue.is_day_output_due();
  for (std::size_t index = 0; index < reports.size(); ++index) {
    const StreamEvent& event = reports[index];
    if (queue.is_fence_report_due) {
      queue.highest_executed_id =
          std::max(queue.highest_executed_id, event.get_body<TradeReport>().order_id);
    }
    if (!is_output_due) {
      continue;
    }
    ClientReport report = make_restated_execution(event, day_start);
    if (queue.day_replay == DayReplay::kNone || report.type == ReportType::kBroken) {
      add_order_identity(event, report);
      report.account_epoch = epochs[index];
    }
    account.get_client().send_report(report);
  }
  restated_count_.add(is_output_due ? reports.size() : 0);
  if (status == ReplayStatus::kMore) {
    queue.load.has_sent_reports |= is_output_due && !reports.empty();
    queue.load.is_paused = true;
    return;
  }
  queue.load = {};
  const bool is_unavailable = status == ReplayStatus::kUnavailable;
  history_failure_count_.add(is_unavailable ? 1 : 0);
  if (queue.day_replay != DayReplay::kNone) {
    finish_day_replay(account, queue, is_unavailable);
  } else {
    answer_oldest_query(account, queue, is_unavailable);
  }
}

void AccountQueries::discard_queries(const Account& account) {
  if (const auto entry = queues_.find(&account); entry != queues_.end()) {
    cancel_load(account, entry->second);
    waiting_count_ -= entry->second.queries.size();
    queues_.erase(entry);
  }
}

bool AccountQueries::needs_positions(const Account& account) const {
  const auto entry = queues_.find(&account);
  return entry != queues_.end() && !entry->second.queries.empty() &&
         entry->second.queries.front().request.position_symbol;
}

bool AccountQueries::is_waiting_for_fence(const Account& account) const {
  const auto entry = queues_.find(&account);
  return entry != queues_.end() && (entry->second.day_replay == DayReplay::kWaitingForFence ||
                                    entry->second.is_fence_report_due);
}

void AccountQueries::report_highest_order_id(const Account& account, OrderId order_id,
                                             bool is_lower_bound) {
  if (is_waiting_for_fence(account)) {
    Queue& queue = queues_.at(&account);
    queue.day_replay = DayReplay::kFenced;
    queue.is_fence_report_due = false;
    account.get_client().send_report(
        {.type = ReportType::kFenced, .code = is_lower_bound, .order_id = order_id});
  }
}

std::optional<OrderId> AccountQueries::find_executed_order_id(const Account& account) const {
  const Queue& queue = queues_.at(&account);
  return queue.day_replay == DayReplay::kNone ? std::optional{queue.highest_executed_id}
                                              : std::nullopt;
}

bool AccountQueries::validate_load(const Account& account, Queue& queue) {
  if (account.can_replay_executions() && queue.load.day_number == context_.day.get_number()) {
    return true;
  }
  if (queue.load.has_sent_reports && account.get_state() != AccountState::kMoved) {
    // A repeated load would send them twice.
    account.get_client().send_report({.type = ReportType::kAborted});
  }
  cancel_load(account, queue);
  return false;
}

void AccountQueries::cancel_load(const Account& account, Queue& queue) {
  if (const std::uint64_t tag = std::exchange(queue.load, {}).tag; tag != 0) {
    stream_.cancel_execution_load(tag, account.get_id());
  }
}

void AccountQueries::advance_day_replay(const Account& account, Queue& queue) {
  const std::uint32_t day_number = context_.day.get_number();
  if (queue.day_replay == DayReplay::kWaitingForFence && is_fenced_by_day(account, day_number)) {
    queue.day_replay = DayReplay::kFenced;
    queue.is_fence_report_due = context_.day.lacks_inherited_order_ids();
    if (!queue.is_fence_report_due) {
      report_fence(account, queue);
    }
  }
  if (account.can_replay_executions() && queue.day_replay == DayReplay::kFenced) {
    queue.highest_executed_id = {};  // A canceled load may have been of the previous day.
    if (queue.has_restated_query ? queue.is_fence_report_due : may_have_day_executions(account)) {
      start_replay(account, queue, std::nullopt);
    } else {
      finish_day_replay(account, queue, /*is_history_unavailable=*/false);
    }
  }
}

bool AccountQueries::may_have_day_executions(const Account& account) const {
  // An earlier generation's executions of the day are in no engine's count.
  return stream_.get_cursor_generation() != 0 ||
         std::ranges::any_of(get_positions(account, context_.day.get_number()),
                             &ExecutionPosition::day_execution_count);
}

bool AccountQueries::needs_replay(const Account& account, const ouch::AccountQuery& request) const {
  if (!account.can_replay_executions()) {
    return false;
  }
  if (request.execution_cursor) {
    return has_missed_executions(get_positions(account, context_.day.get_number()),
                                 *request.execution_cursor, stream_.get_cursor_generation());
  }
  return request.is_restated && request.is_of_current_day && may_have_day_executions(account);
}

void AccountQueries::start_replay(const Account& account, Queue& queue,
                                  const std::optional<ouch::ExecutionCursor>& cursor) {
  queue.load = {++load_count_, context_.day.get_number()};
  const Sequence last_sequence = account.get_ledger().last_sequence;
  const auto positions = get_positions(account, context_.day.get_number());
  if (cursor) {
    stream_.replay_missed_executions(queue.load.tag, account.get_id(), last_sequence, positions,
                                     *cursor);
  } else {
    stream_.replay_day_executions(queue.load.tag, account.get_id(), last_sequence,
                                  context_.day.get_number(), positions);
  }
}

void AccountQueries::report_fence(const Account& account, const Queue& queue) const {
  const OrderId order_id = std::max(find_highest_fenced_id(account, context_.day.get_number()),
                                    queue.highest_executed_id);
  account.get_client().send_report({.type = ReportType::kFenced, .order_id = order_id});
}

void AccountQueries::finish_day_replay(const Account& account, Queue& queue,
                                       bool is_history_unavailable) {
  queue.day_replay = DayReplay::kNone;
  queue.is_day_incomplete = is_history_unavailable && !queue.has_restated_query;
  if (std::exchange(queue.is_fence_report_due, false)) {
    report_fence(account, queue);
  }
  account.get_client().send_report({.type = ReportType::kReplayed, .code = is_history_unavailable});
}

void AccountQueries::add_order_identity(const StreamEvent& event, ClientReport& report) const {
  const auto trade = event.get_body<TradeReport>();
  if (const Instrument* instrument = context_.reference_data.find_instrument(trade.instrument_id)) {
    report.side = trade.side;
    report.symbol = instrument->symbol;
    report.execution_day = context_.day.find_earlier_day(event.sequence);
    report.cursor_generation = stream_.find_cursor_generation(event.sequence);
  }
}

void AccountQueries::reject_query(const Account& account, RejectReason reason) const {
  account.get_client().send_report({.type = ReportType::kRejected,
                                    .code = to_underlying(reason),
                                    .time = context_.now.wall,
                                    .attributes = {ouch::kBlankClientOrderId}});
}

void AccountQueries::answer_oldest_query(const Account& account, Queue& queue,
                                         bool is_history_unavailable) {
  const ouch::AccountQuery& request = queue.queries.front().request;
  ouch::AccountQueryResponse response{
      .timestamp = ouch::to_timestamp(context_.now.wall),
      .next_order_id = OrderId{to_underlying(account.get_highest_order_id()) + 1},
      .account_index = request.account_index,
      .is_history_unavailable = is_history_unavailable};
  if (request.is_restated && account.can_replay_executions()) {
    response.execution_cursor = make_fence_cursor(account, stream_.get_cursor_generation());
    response.account_epoch = account.get_ledger().epoch;
    response.prior_epoch = account.get_prior_epoch();
    response.account_id = response.prior_epoch ? std::optional{account.get_id()} : std::nullopt;
    response.day_start_sequence = context_.day.find_start_sequence();
    for (const FenceReply& reply : account.get_first_fence_replies()) {
      response.expiry_checksum += reply.expiry_checksum;
    }
  }
  if (request.is_restated && account.get_state() == AccountState::kActive) {
    response.epoch = account.get_epoch();
  }
  if (request.is_restated || request.is_balance_query || request.position_symbol) {
    response.trading_day = context_.day.get_number();
    const PhaseRules rules = context_.day.get_rules();
    response.is_market_closing = rules.has_open_orders && !rules.accepts_orders;
    response.day_start_time = context_.day.get_start_time(context_.now).time_since_epoch().count();
    response.close_duration = context_.day.get_close_duration(context_.now).count();
  }
  if (request.is_balance_query) {
    add_balance(account, response);
  }
  const Instrument* const instrument =
      request.position_symbol ? context_.reference_data.find_instrument(*request.position_symbol)
                              : nullptr;
  if (instrument != nullptr) {
    add_position(account, instrument->id, response);
  }
  if (request.position_symbol && instrument == nullptr) {
    reject_query(account, RejectReason::kUnknownSymbol);
  } else if (account.get_state() == AccountState::kMoved && queue.is_day_output_due() &&
             !request.is_balance_query && !request.position_symbol) {
    reject_query(account, RejectReason::kStaleEpoch);  // An answer would pass for an end marker.
  } else {
    queue.client->on_query_answer(response);
  }
  queue.queries.pop_front();
  --waiting_count_;
}

}  // namespace kestrel::gateway
