#include "simulation/fix_checker.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace kestrel::simulation {

using fix::get_field;
using fix::Tag;

std::uint32_t get_target_day_number(const GroundTruth& truth) {
  for (const StreamEvent& event : std::views::reverse(truth.events)) {
    if (event.type == EventType::kMarketChanged) {
      const auto state = event.get_body<MarketState>();
      return state.day_number + (state.phase == MarketPhase::kOpen ? 0 : 1);
    }
  }
  return 1;
}

Quantity FixChecker::add_order(AccountId account_id) {
  const std::uint32_t day_number = get_target_day_number(truth_);
  orders_.push_back({day_number, day_number == confirmed_day_number_, account_id});
  return orders_.size();
}

void FixChecker::add_amendment(const std::string& client_order_id, Quantity quantity) {
  amended_quantities_.emplace(client_order_id, quantity);
  unanswered_amendments_.insert(client_order_id);
}

void FixChecker::on_reset() {
  unanswered_amendments_.clear();
  first_required_quantity_ = orders_.size() + 1;
  truth_.environment.coverage["fix_resets_with_acknowledged_reports"] += acknowledged_count_ > 0;
}

void FixChecker::on_connect() {
  first_quantity_of_connection_ = orders_.size() + 1;
  confirmed_day_number_ = 0;
  pending_acknowledgment_.reset();
  is_test_request_void_ = false;
}

void FixChecker::on_sequence_recovery() {
  pending_acknowledgment_.reset();
  is_test_request_void_ = true;
}

void FixChecker::on_test_request_answered() {
  if (!std::exchange(is_test_request_void_, false)) {
    pending_acknowledgment_ = {report_count_, static_cast<Quantity>(orders_.size() + 1)};
  }
}

void FixChecker::on_report_read(const fix::Message& report) {
  if (const std::string execution_id = get_field(report, Tag::kExecId, "0"); execution_id != "0") {
    read_execution_ids_.insert(execution_id);
  }
}

void FixChecker::on_report(const fix::Message& report) {
  Environment& environment = truth_.environment;
  const std::string headline = get_field(report, Tag::kHeadline);
  has_lost_history_ |= headline == "history_unavailable";
  environment.checks.require(headline.empty() || has_lost_history_, Check::kFixDelivery,
                             "{} got the News {}", username_, headline);
  check_account(report);
  unanswered_amendments_.erase(
      get_field(report, Tag::kClOrdId, get_field(report, Tag::kBusinessRejectRefId)));
  const std::string execution_id = get_field(report, Tag::kExecId, "0");
  if (execution_id == "0") {
    return on_order_answer(report);
  }
  const auto [entry, is_new] = report_indexes_.try_emplace(execution_id);
  // A copy that a reset has queued can follow a TestRequest, whose answer then does not cover it.
  const std::size_t previous_index = std::exchange(entry->second, report_count_++);
  const bool is_marked = get_field(report, Tag::kPossResend) == "Y";
  if (!is_new) {
    ++environment.coverage["fix_repeated_reports"];
    environment.checks.require(is_marked, Check::kFixDelivery,
                               "ExecID {} was repeated without PossResend", execution_id);
    environment.checks.require(previous_index >= acknowledged_count_, Check::kFixDelivery,
                               "ExecID {} was repeated after its acknowledgment", execution_id);
    return;
  }
  environment.coverage["fix_reports_recovered_by_reset"] += is_marked;
  environment.coverage["fix_reports_recovered_by_resend"] += report.contains(Tag::kPossDupFlag);
  if (report.at(Tag::kExecType) == "F") {
    ++environment.coverage["fix_trades"];
    trades_.emplace(std::stoull(execution_id), fix::get_number(report, Tag::kLastQty));
  }
  on_order_answer(report);
}

void FixChecker::check_account(const fix::Message& report) {
  const std::string client_order_id = get_field(report, Tag::kClOrdId);
  const auto amendment = amended_quantities_.find(client_order_id);
  const bool is_amended = amendment != amended_quantities_.end();
  const int quantity =
      is_amended ? static_cast<int>(amendment->second) : fix::get_number(report, Tag::kClOrdId);
  if (quantity < 1 || !report.contains(Tag::kOrdStatus)) {
    return;
  }
  Environment& environment = truth_.environment;
  const AccountId account_id = get_order(quantity).account_id;
  const bool is_account_refused = get_field(report, Tag::kOrdRejReason) == "15";
  environment.coverage["fix_refused_accounts"] += is_account_refused;
  environment.checks.require(!is_account_refused || account_id == kNoAccount, Check::kFixDelivery,
                             "order {} of {} was refused its account", quantity, username_);
  if (report.at(Tag::kOrderId) == "NONE") {
    return;
  }
  const std::string text = get_field(report, Tag::kAccount);
  environment.checks.require(
      text == fmt::to_string(account_id) || (text.empty() && account_ids_.size() == 1),
      Check::kFixDelivery, "order {} of account {} has a report with the Account '{}'", quantity,
      account_id, text);
  const std::string type = get_field(report, Tag::kExecType);
  environment.coverage["fix_replaces"] += type == "5";
  environment.coverage["fix_trades_of_later_accounts"] +=
      type == "F" && account_id != account_ids_.front();
  if (type == "4" && get_field(report, Tag::kText) == "user" && !client_order_id.starts_with('C')) {
    ++environment.coverage["fix_mass_canceled_orders"];
    environment.checks.require(mass_canceled_ids_.contains(account_id), Check::kFixDelivery,
                               "order {} of account {} was canceled without a request", quantity,
                               account_id);
  }
}

void FixChecker::on_order_answer(const fix::Message& report) {
  const int quantity = fix::get_number(report, Tag::kClOrdId);
  if (quantity < 1) {
    return;  // It answers a cancel.
  }
  Environment& environment = truth_.environment;
  SentOrder& order = orders_.at(quantity - 1);
  order.is_answered = true;
  if (get_field(report, Tag::kExecType) == "0") {
    order.is_accepted = true;
    if (std::cmp_greater_equal(quantity, first_quantity_of_connection_) &&
        order.day_number == get_target_day_number(truth_)) {
      confirmed_day_number_ = order.day_number;
    }
  }
  if (get_field(report, Tag::kText).starts_with("stale_order")) {
    ++environment.coverage["fix_stale_orders"];
    // After a reconnect or a reset, the adapter may have got only a resend of it.
    const bool is_original = std::cmp_greater_equal(
        quantity, std::max(first_quantity_of_connection_, first_required_quantity_));
    environment.checks.require(
        !is_original || !order.is_day_confirmed || order.day_number < get_target_day_number(truth_),
        Check::kFixDay, "order {} of account {} is stale on its confirmed day {}", quantity,
        order.account_id, order.day_number);
  }
  if (pending_acknowledgment_ &&
      std::cmp_greater_equal(quantity, pending_acknowledgment_->first_later_quantity)) {
    acknowledged_count_ = std::exchange(pending_acknowledgment_, {})->report_count;
  }
}

std::optional<Quantity> FixChecker::find_unanswered_order() const {
  const auto order = std::ranges::find(orders_, false, &SentOrder::is_answered);
  return order == orders_.end() ? std::nullopt
                                : std::optional<Quantity>{order - orders_.begin() + 1};
}

void FixChecker::check_days() const {
  const Checks& checks = truth_.environment.checks;
  std::set<Quantity> quantities;
  for (const AccountId account_id : account_ids_) {
    for (const auto& [order_id, order] : truth_.accounts.at(account_id).orders) {
      const Quantity quantity = order.accepted_quantity;
      checks.require(quantities.insert(quantity).second, Check::kFixDay,
                     "order {} of account {} entered twice", quantity, account_id);
      checks.require(get_order(quantity).account_id == account_id, Check::kFixDelivery,
                     "order {} was sent for account {}, and entered in account {}", quantity,
                     get_order(quantity).account_id, account_id);
      checks.require(order.day_number <= get_order(quantity).day_number, Check::kFixDay,
                     "order {} of account {} was sent for day {}, and entered on day {}", quantity,
                     account_id, get_order(quantity).day_number, order.day_number);
    }
  }
}

Result<> FixChecker::check_converged() const {
  for (Quantity quantity = first_required_quantity_; quantity <= orders_.size(); ++quantity) {
    if (!get_order(quantity).is_answered) {
      return make_error("order {} of {} has no answer", quantity, username_);
    }
  }
  if (!unanswered_amendments_.empty()) {
    return make_error("request {} of {} has no answer", *unanswered_amendments_.begin(), username_);
  }
  for (const std::string& execution_id : read_execution_ids_) {
    if (!report_indexes_.contains(execution_id)) {
      return make_error("ExecID {} was discarded, and never came again", execution_id);
    }
  }
  decltype(trades_) expected_trades;
  for (const AccountId account_id : account_ids_) {
    for (const TrueExecution& execution : truth_.accounts.at(account_id).executions) {
      expected_trades.emplace(to_underlying(execution.match_number), execution.quantity);
    }
  }
  if (has_lost_history_ ? !std::ranges::includes(expected_trades, trades_)
                        : expected_trades != trades_) {
    return make_error("{} has {} executions, but {} Trade reports", username_,
                      expected_trades.size(), trades_.size());
  }
  return {};
}

}  // namespace kestrel::simulation
