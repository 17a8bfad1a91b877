#include "simulation/client_view.h"

#include <algorithm>

namespace kestrel::simulation {

void ClientView::on_request_sent(OrderId order_id, const ClientOrderId& client_order_id) {
  const bool is_new = orders_.emplace(order_id, Order{client_order_id}).second;
  checks_.require(is_new, Check::kProtocol, "account {} reused order id {}", account_id_, order_id);
}

void ClientView::on_cancel_sent(OrderId order_id, Quantity quantity) {
  Order& order = orders_.at(order_id);
  order.requested_quantity = std::min(order.requested_quantity, quantity);
}

void ClientView::on_acknowledged(const auto& report) {
  const TrueOrder* const true_order = account_.find_order(report.order_id, report.client_order_id);
  const bool is_committed =
      true_order != nullptr && true_order->accepted_quantity == report.quantity &&
      (true_order->policy.is_market() ? ouch::is_market_price(report.price)
                                      : std::cmp_equal(true_order->price, report.price)) &&
      true_order->policy.is_post_only() == (report.post_only == ouch::kPostOnly);
  checks_.require(is_committed, Check::kDurableAck,
                  "order {} of account {} was acked ({} at {}), but no engine has committed that",
                  report.order_id, account_id_, report.quantity, report.price);
  checks_.require(!is_committed || report.timestamp == ouch::to_timestamp(true_order->entry_time),
                  Check::kProtocol,
                  "order {} of account {} has timestamp {}, not that of its log entry",
                  report.order_id, account_id_, report.timestamp);
  if (Order* const order = find_pending_request(report.order_id)) {
    order->is_answered = true;
    order->open_quantity = report.quantity;
    reduce_order(report.order_id, 0);
  }
}

void ClientView::on_accepted(const ouch::Accepted& report) { on_acknowledged(report); }

void ClientView::on_replaced(const ouch::Replaced& report) {
  on_acknowledged(report);
  orders_.erase(report.original_order_id);
}

void ClientView::on_canceled(const ouch::Canceled& report) {
  Order& order = orders_[report.order_id];
  const Quantity canceled_quantity = order.canceled_quantity += report.quantity;
  const TrueOrder* const true_order = account_.find_order(report.order_id, order.client_order_id);
  checks_.require(true_order != nullptr && canceled_quantity <= true_order->canceled_quantity,
                  Check::kDurableAck,
                  "no engine has committed the cancel of {} of order {} of account {}",
                  canceled_quantity, report.order_id, account_id_);
  reduce_order(report.order_id, report.quantity);
}

void ClientView::on_modified(const ouch::Modified& report) {
  const Quantity open_quantity = orders_[report.order_id].open_quantity;
  checks_.require(report.quantity <= open_quantity, Check::kProtocol,
                  "order {} of account {} was modified from {} to {} open", report.order_id,
                  account_id_, open_quantity, report.quantity);
  on_canceled({.order_id = report.order_id, .quantity = open_quantity - report.quantity});
}

void ClientView::on_executed(const ouch::Executed& report) {
  const TrueExecution execution{account_id_, report.order_id, report.match_number, report.quantity,
                                static_cast<std::int64_t>(report.price)};
  checks_.require(account_.executions.contains(execution), Check::kDurableAck,
                  "no engine has committed match {} of order {} of account {}", report.match_number,
                  report.order_id, account_id_);
  checks_.require(executions_.insert(execution).second, Check::kProtocol,
                  "match {} of order {} of account {} was reported twice", report.match_number,
                  report.order_id, account_id_);
  if (!report.is_restated) {
    reduce_order(report.order_id, report.quantity);
  }
}

void ClientView::on_trade_broken(const ouch::BrokenTrade& report) {
  ++truth_.environment.coverage[report.is_restated ? "sim_restated_breaks" : "sim_live_breaks"];
  TrueExecution execution = make_true_break(account_id_, report);
  checks_.require(account_.executions.contains(execution) && executions_.insert(execution).second,
                  Check::kProtocol,
                  "account {} got the break of match {} twice, or without a commit", account_id_,
                  report.match_number);
  execution.is_break = false;
  checks_.require(executions_.contains(execution) ||
                      truth_.environment.scenario.config.stream.journal_retention_bytes > 0,
                  Check::kProtocol, "account {} got the break of match {} before its execution",
                  account_id_, report.match_number);
}

void ClientView::on_request_closed(OrderId order_id) {
  if (const Order* const order = find_pending_request(order_id)) {
    checks_.require(
        account_.find_order(order_id, order->client_order_id) == nullptr, Check::kProtocol,
        "order {} of account {} was rejected after an engine accepted it", order_id, account_id_);
    truth_.closed_orders.insert(order->client_order_id);
    orders_.erase(order_id);
  }
}

void ClientView::on_recovered(Epoch epoch) {
  check_unidentified_order(std::nullopt);
  recovered_epoch_ = epoch;
}

void ClientView::check_unidentified_order(std::optional<OrderId> open_order_id) {
  if (const auto order_id = std::exchange(unidentified_order_id_, std::nullopt)) {
    checks_.require(order_id == open_order_id, Check::kDurableAck,
                    "order {} of account {} is open, but was resolved only as unknown", *order_id,
                    account_id_);
  }
}

void ClientView::on_order_resolved(const OrderResolution& resolution, Epoch prior_epoch) {
  const ouch::EnterOrder& terms = resolution.order;
  check_unidentified_order(resolution.state == ResolvedState::kOpen ? std::optional{terms.order_id}
                                                                    : std::nullopt);
  const TrueOrder* const true_order = account_.find_order(terms.order_id, terms.client_order_id);
  const Quantity true_quantity = true_order != nullptr ? true_order->open_quantity : 0;
  // After another client, an unanswered order cannot be identified with its own restatement.
  if (resolution.state == ResolvedState::kUnknown && resolution.was_unanswered &&
      prior_epoch > recovered_epoch_ && true_quantity > 0) {
    ++truth_.environment.coverage["sim_unidentified_open_orders"];
    unidentified_order_id_ = terms.order_id;
    orders_.erase(terms.order_id);
    return;
  }
  const Quantity max_quantity = true_order != nullptr ? true_order->accepted_quantity : 0;
  checks_.require(
      true_quantity <= resolution.open_quantity && resolution.open_quantity <= max_quantity,
      Check::kDurableAck, "order {} of account {} was restated with {} open; it has {} of {}",
      terms.order_id, account_id_, resolution.open_quantity, true_quantity, max_quantity);
  const Quantity executed_quantity =
      true_order != nullptr ? true_order->chain_executed_quantity : 0;
  const bool is_exact = resolution.state == ResolvedState::kExecuted &&
                        truth_.environment.scenario.config.stream.journal_retention_bytes == 0;
  checks_.require(is_exact ? resolution.executed_quantity == executed_quantity
                           : resolution.executed_quantity <= executed_quantity,
                  Check::kDurableAck,
                  "order {} of account {} was resolved with {} executed; it has {}", terms.order_id,
                  account_id_, resolution.executed_quantity, executed_quantity);
  if (resolution.state != ResolvedState::kOpen) {
    truth_.closed_orders.insert(terms.client_order_id);
    orders_.erase(terms.order_id);
    return;
  }
  checks_.require(true_order == nullptr ||
                      true_order->policy.is_post_only() == (terms.post_only == ouch::kPostOnly),
                  Check::kDurableAck, "order {} of account {} was restated with another PostOnly",
                  terms.order_id, account_id_);
  Order& order = orders_[terms.order_id];
  order.client_order_id = terms.client_order_id;
  order.is_answered = true;
  order.open_quantity = resolution.open_quantity;
}

void ClientView::on_balance(const ouch::AccountQueryResponse& report) {
  const Duration query_time = query_times_.at(0);
  query_times_.pop_front();
  last_balance_.reset();
  if (!report.balance) {
    return;
  }
  ++truth_.environment.coverage["sim_balance_answers"];
  checks_.require(report.epoch || std::ranges::any_of(account_.ledgers, &TrueLedger::is_killed),
                  Check::kProtocol, "a balance answer of account {}, never killed, has no epoch",
                  account_id_);
  const Balance& answer = last_balance_.emplace(Balance{
      query_time, report.epoch.value_or(Epoch{}), report.balance->units, report.reserved->units,
      report.filled->units, report.buy_exposure, report.sell_exposure});
  truth_.check_amounts("a balance answer", account_id_, *report.stream_sequence, *report.balance,
                       *report.filled);

  // Lag may only overstate the exposure for as long as the gateway holds the epoch.
  const bool is_owner = report.epoch == account_.get_ledger().epoch &&
                        account_.owners.at(*report.epoch) != kNoGateway;
  const std::int64_t min_exposure = is_owner ? account_.find_lowest_exposure_since(query_time) : 0;
  checks_.require(
      answer.reserved >= 0 && answer.reserved + answer.filled >= min_exposure, Check::kExposure,
      "the gateway of account {} counts reserved {} + filled {}; the exposure is at least {}",
      account_id_, answer.reserved, answer.filled, min_exposure);
}

void ClientView::on_history_unavailable() {
  checks_.require(truth_.environment.scenario.config.stream.journal_retention_bytes > 0,
                  Check::kProtocol,
                  "executions of account {} are unavailable, although journal_retention_bytes is 0",
                  account_id_);
  has_lost_history_ = true;
}

Result<> ClientView::check_converged() const {
  for (const auto& [order_id, order] : orders_) {
    if (!order.is_answered || order.open_quantity > order.requested_quantity) {
      return make_error("{} {} of account {} has no outcome",
                        order.is_answered ? "the cancel of order" : "request", order_id,
                        account_id_);
    }
  }
  for (const auto& [order_id, true_order] : account_.orders) {
    const Quantity open_quantity =
        orders_.contains(order_id) ? orders_.at(order_id).open_quantity : 0;
    if (&true_order == account_.find_order(order_id) && open_quantity != true_order.open_quantity) {
      return make_error("order {} of account {} has {} open; its client counts {}", order_id,
                        account_id_, true_order.open_quantity, open_quantity);
    }
  }
  if (!has_lost_history_ && executions_.size() != account_.executions.size()) {
    return make_error("the client of account {} has {} of {} executions", account_id_,
                      executions_.size(), account_.executions.size());
  }
  return {};
}

Result<> ClientView::check_balance_exact(Duration min_query_time) const {
  if (!last_balance_ || last_balance_->query_time < min_query_time ||
      last_balance_->epoch != account_.get_ledger().epoch) {
    return make_error("account {} has no balance answer from its owner", account_id_);
  }
  const Balance& answer = *last_balance_;
  const std::int64_t balance = account_.get_ledger().balance;
  const auto get_net_exposure = [&](bool is_buy) {
    return account_.get_ledger().is_net() ? std::optional{Money{account_.get_net_exposure(is_buy)}}
                                          : std::nullopt;
  };
  if (answer.buy_exposure != get_net_exposure(true) ||
      answer.sell_exposure != get_net_exposure(false)) {
    return make_error("account {} reports other net exposures than {} and {}", account_id_,
                      account_.get_net_exposure(true), account_.get_net_exposure(false));
  }
  if (answer.balance != balance || answer.reserved != account_.open_value ||
      answer.filled != account_.executed_value) {
    return make_error(
        "account {} reports balance {}, reserved {} and filled {}; expected {}, {} and {}",
        account_id_, answer.balance, answer.reserved, answer.filled, balance, account_.open_value,
        account_.executed_value);
  }
  return {};
}

ClientView::Order* ClientView::find_pending_request(OrderId order_id) {
  const auto entry = orders_.find(order_id);
  const bool is_pending = entry != orders_.end() && !entry->second.is_answered;
  checks_.require(is_pending, Check::kProtocol, "request {} of account {} got a second outcome",
                  order_id, account_id_);
  return is_pending ? &entry->second : nullptr;
}

void ClientView::reduce_order(OrderId order_id, Quantity quantity) {
  Order& order = orders_[order_id];
  checks_.require(quantity <= order.open_quantity, Check::kProtocol,
                  "a report removes {} from order {} of account {}, which has {} open", quantity,
                  order_id, account_id_, order.open_quantity);
  order.open_quantity -= std::min(quantity, order.open_quantity);
  if (order.open_quantity == 0) {
    orders_.erase(order_id);
  }
}

}  // namespace kestrel::simulation
