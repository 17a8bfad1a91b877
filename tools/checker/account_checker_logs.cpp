#include "checker/account_checker.h"
#include "core/decimal.h"

// How an AccountChecker starts, follows the stream and ends.

namespace kestrel::history {

AccountChecker::AccountChecker(ShardState& shard, const AccountConfig& config)
    : state_{.shard = shard, .id = config.id} {
  if (shard.result.starts_at_genesis) {
    state_.replay.set_baseline({config.balance, config.filled}, config.mode);
    state_.has_all_executions = config.filled == Money{};
    if (config.filled == Money{}) {
      limit_check_.start_without_positions();
    }
  }
  if (config.has_automatic_cancels) {
    allow_automatic_cancels();
  }
}

void AccountChecker::on_stream_event(const StreamEvent& event) {
  if (!state_.check_sum_range(state_.reserved_volume) ||
      !balance_check_.apply_event(state_, event)) {
    return;
  }
  if (event.type == EventType::kTradeReport) {
    const auto report = event.get_body<TradeReport>();
    state_.shard.last_trade_times[to_underlying(get_engine_id(report.match_number))] = report.time;
    limit_check_.on_trade_report(event);
    on_trade_report(event.sequence, report);
  } else {
    on_limit_event(event);
    if (event.type == EventType::kTradeBroken) {
      const auto execution = event.get_body<TradeBreak>();
      break_check_.on_event(state_, execution);
      if (state_.replay.has_net_mode(event.sequence, event.sequence) ||
          limit_check_.has_had_position_limit()) {
        restatement_check_.allow_break_cancel(!is_buy(execution.side));
      }
    }
    restatement_check_.on_control_event(event);
    exposure_check_.resolve_excesses(state_);
  }
}

void AccountChecker::on_trade_report(Sequence sequence, const TradeReport& report) {
  if (report.price > report.reserve_price) {
    state_.add_violation(Promise::kExposure, report.order_id,
                         "executed at {}, above its reserve price {}, at sequence {}",
                         format_price(report.price), format_price(report.reserve_price), sequence);
  }
  // Until its ack, a replacement counts at the price of its original, which may be higher.
  const Order* order =
      report.reserve_price == report.price ? nullptr : state_.orders.find_order(report.order_id);
  const bool is_pending_replace = order != nullptr && order->state == OrderState::kUnanswered &&
                                  order->original_id != OrderId{};
  const Execution execution{
      .match_number = report.match_number,
      .account_id = state_.id,
      .order_id = report.order_id,
      .quantity = report.quantity,
      .price = report.price,
      .liquidity = report.liquidity,
      .is_from_stream = true,
      .precedes_quiescence = !state_.shard.is_quiescent,
      .reserve_price = is_buy(report.side) || is_pending_replace ? report.reserve_price : Price{}};
  if (!client_id_) {
    state_.executed_value +=
        Exposure::from_executed_value(is_buy(report.side), execution.get_value());
    return;
  }
  // The trade may precede the first login, or be of an order that its restatement has.
  state_.has_all_executions &= report.order_id >= first_order_id_;
  if (pair_execution(execution) && state_.shard.day_number >= restart_day_number_) {
    // LogRouter reports duplicates. An earlier day's ids do not show how far the stream has come.
    exposure_check_.on_trade_report(state_, report);
    restatement_check_.on_trade_report(state_, report.order_id);
  }
}

bool AccountChecker::pair_execution(Execution execution) {
  using Outcome = ExecutionMatcher::Outcome;
  const Outcome outcome = state_.shard.executions.add_execution(execution, state_.shard.result);
  if (outcome == Outcome::kFirst) {
    exposure_check_.on_first_report(execution);
  } else if (outcome == Outcome::kPaired && execution.account_id == state_.id) {
    exposure_check_.on_second_report(execution);
  }
  return outcome != Outcome::kDuplicate;
}

bool AccountChecker::is_awaiting_logs() const {
  return balance_check_.is_awaiting_stream(state_) || engine_log_check_.is_awaiting_logs(state_);
}

void AccountChecker::on_unpaired_execution(const Execution& execution) {
  const auto add_violation = [&](const char* cause) {
    state_.add_violation(Promise::kExactBalance, execution.order_id, "match {}, {} at {}, {}",
                         execution.match_number, execution.quantity, format_price(execution.price),
                         cause);
  };
  if (!execution.is_from_stream) {
    add_violation("reached the client but has no trade report");
    return;
  }
  on_unapplied_execution(execution);
  const bool may_precede_login = execution.order_id < first_order_id_;
  const bool may_be_in_flight = state_.shard.has_other_clients && !execution.precedes_quiescence;
  has_undelivered_executions_ |= may_be_in_flight;
  if (is_continuous_ && balance_check_.has_final_answer() && !may_precede_login &&
      !may_be_in_flight) {
    add_violation("has a trade report but never reached the client");
  }
}

void AccountChecker::finish_checks() {
  state_.orders.compact_orders(state_.shard.has_engine_logs());
  balance_check_.finish_checks(state_, has_undelivered_executions_);
  exposure_check_.finish_checks(state_);
  engine_log_check_.finish_checks(state_);
  restatement_check_.finish_checks(state_);
  refusal_check_.finish_checks(state_);
  limit_check_.finish_checks(state_);
  const bool has_all_breaks = is_continuous_ && balance_check_.has_final_answer() &&
                              !has_omitted_breaks_ && !state_.shard.has_other_clients;
  break_check_.finish_checks(state_, has_all_breaks ? first_order_id_ : OrderId{UINT32_MAX});
}

}  // namespace kestrel::history
