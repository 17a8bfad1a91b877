#include "gateway/session/plain_recovery.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace kestrel::gateway {
namespace {

bool is_reject(const ClientReport& report) { return report.type == ReportType::kRejected; }

}  // namespace

void PlainRecovery::on_request(const ClientRequest& request, WallTime now) {
  const Resend resend{request, find_executions(request.order_id)};
  if (is_finished_) {
    answer_resend(resend, now);
  } else {
    resends_.emplace(request.order_id, resend);
  }
}

const ClientRequest* PlainRecovery::find_unfenced_request(OrderId order_id) const {
  const auto entry = resends_.find(order_id);
  return highest_order_id_ || entry == resends_.end() ? nullptr : &entry->second.request;
}

bool PlainRecovery::withhold_report(const ClientReport& report) {
  if (report.type == ReportType::kExecuted && report.is_restated) {
    add_execution(report);
    return false;
  }
  if (report.type == ReportType::kBroken && report.is_restated) {
    has_replayed_executions_ = true;
    return false;
  }
  if (report.is_restated) {
    answered_ids_.insert(report.order_id);
  }
  if (defer_order(report)) {
    return true;
  }
  if (must_withhold(report)) {
    restated_count_ += report.is_restated ? 1 : 0;
    withheld_reports_.push_back(report);
    if (!is_reject(report) && withheld_reports_.size() > restated_count_ + kMaxEntryCount) {
      deferred_orders_.emplace();
      release_reports();
    }
    return true;
  }
  if (report.type == ReportType::kRejected || report.type == ReportType::kMassCanceled) {
    resends_.erase(report.order_id);
  }
  if (is_lower_bound_ && is_reject(report) && report.order_id != OrderId{}) {
    release_reject(report);
    return true;
  }
  return false;
}

void PlainRecovery::release_reject(ClientReport report) {
  report.code = is_lower_bound_ ? to_underlying(RejectReason::kOutcomeUnknown) : report.code;
  due_reports_.push_back(report);
}

bool PlainRecovery::must_withhold(const ClientReport& report) {
  if (report.type == ReportType::kRejected) {
    // The request may be the resend of an order that is live or has executed.
    return report.order_id != OrderId{} && report.order_id <= get_max_resent_id();
  }
  if (is_suspended_ || deferred_orders_) {
    return false;
  }
  // A restated open quantity reflects the order's executions, so it must follow them.
  // Live executions keep their order, because a cursor counts them.
  // A break follows the execution that it names, which may be yet to be restated.
  const bool is_break = report.type == ReportType::kBroken;
  const bool is_execution = report.type == ReportType::kExecuted || is_break;
  if (is_break || report.executed_quantity > 0 ||
      withheld_ids_.contains(report.original_order_id) ||
      (is_execution && has_withheld_execution_)) {
    withheld_ids_.insert(report.order_id);
  }
  const bool is_withheld = withheld_ids_.contains(report.order_id);
  has_withheld_execution_ = has_withheld_execution_ || (is_execution && is_withheld);
  return is_withheld;
}

bool PlainRecovery::defer_order(const ClientReport& report) {
  if (!deferred_orders_) {
    return false;
  }
  if (report.is_restated && report.executed_quantity > 0) {
    deferred_orders_->add_order(report);
    return true;
  }
  deferred_orders_->apply_report(report);
  return false;
}

void PlainRecovery::release_reports() {
  for (const ClientReport& report : std::exchange(withheld_reports_, {})) {
    if (!defer_order(report)) {
      (is_reject(report) ? withheld_reports_ : due_reports_).push_back(report);
    }
  }
  withheld_ids_ = {};
  has_withheld_execution_ = false;
  restated_count_ = 0;
}

void PlainRecovery::on_fenced(OrderId highest_order_id, bool is_lower_bound) {
  is_lower_bound_ = is_lower_bound;
  highest_order_id_ = highest_order_id;
  resends_.erase(resends_.upper_bound(highest_order_id), resends_.end());
  std::erase_if(withheld_reports_, [&](const ClientReport& report) {
    if (is_reject(report) && report.order_id > highest_order_id) {
      release_reject(report);
    }
    return is_reject(report);
  });
}

void PlainRecovery::finish_replay(bool is_complete, WallTime now) {
  is_finished_ = true;
  discard_rejects();  // on_fenced has released those that are not of resends.
  suspend_replay();
  if (!is_complete) {
    forgotten_order_id_ = OrderId{UINT32_MAX};
  }
  for (const auto& [order_id, resend] : std::exchange(resends_, {})) {
    answer_resend(is_complete ? resend : Resend{resend.request}, now);
  }
}

void PlainRecovery::discard_rejects() { std::erase_if(withheld_reports_, is_reject); }

void PlainRecovery::on_account_moved() {
  is_moved_ = true;
  suspend_replay();
}

void PlainRecovery::suspend_replay() {
  if (std::exchange(is_suspended_, true)) {
    return;
  }
  if (const auto deferred = std::exchange(deferred_orders_, std::nullopt)) {
    std::ranges::copy(deferred->get_orders(), std::back_inserter(due_reports_));
  }
  release_reports();
}

void PlainRecovery::on_day_start() {
  resends_.clear();
  discard_rejects();
  if (highest_order_id_) {
    highest_order_id_ = OrderId{};
    is_lower_bound_ = false;
    answered_ids_ = {};
    answer_count_ = 0;
    executed_orders_.clear();
  }
}

void PlainRecovery::add_execution(const ClientReport& report) {
  has_replayed_executions_ = true;
  if (const auto entry = resends_.find(report.order_id);
      entry != resends_.end() && entry->second.executions) {
    entry->second.executions->add_execution(report);
  }
  if (report.order_id <= forgotten_order_id_) {
    return;
  }
  executed_orders_.try_emplace(report.order_id, ExecutedOrder{report.order_id})
      .first->second.add_execution(report);
  if (executed_orders_.size() > kMaxEntryCount) {
    forgotten_order_id_ = executed_orders_.begin()->first;
    executed_orders_.erase(executed_orders_.begin());
  }
}

std::optional<PlainRecovery::ExecutedOrder> PlainRecovery::find_executions(OrderId order_id) const {
  if (order_id <= forgotten_order_id_) {
    return std::nullopt;
  }
  const auto entry = executed_orders_.find(order_id);
  return entry != executed_orders_.end() ? entry->second : ExecutedOrder{order_id};
}

// A live order's answer was its restatement, and a filled order's was its executions.
void PlainRecovery::answer_resend(const Resend& resend, WallTime now) {
  const auto& [request, executions] = resend;
  if (!answered_ids_.insert(request.order_id).second) {
    return;
  }
  ++answer_count_;
  if (!executions || executions->quantity == 0) {
    due_reports_.push_back({.type = ReportType::kRejected,
                            .code = to_underlying(executions ? RejectReason::kInvalidOrderId
                                                             : RejectReason::kOutcomeUnknown),
                            .time = now,
                            .order_id = request.order_id,
                            .attributes = request.attributes});
    return;
  }
  // The executions of a Replace from an older log have no chain quantity.
  const ExecutedOrder original =
      find_executions(request.original_order_id).value_or(ExecutedOrder{});
  const Quantity chain_quantity =
      request.type == RequestType::kReplace
          ? std::max(executions->chain_quantity, executions->quantity + original.quantity)
          : executions->quantity;
  if (chain_quantity < request.quantity) {
    due_reports_.push_back({.type = ReportType::kCanceled,
                            .code = static_cast<std::uint16_t>(CancelReason::kSystem),
                            .time = now,
                            .order_id = request.order_id,
                            .quantity = request.quantity - chain_quantity});
  }
}

}  // namespace kestrel::gateway
