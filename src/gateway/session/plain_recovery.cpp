#include "gateway/session/plain_recovery.h"

#include <algorithm>
#include <utility>

namespace kestrel::gateway {

void PlainRecovery::on_request(const ClientRequest& request, WallTime now) {
  if (is_finished_) {
    answer_resend(request, now);
  } else {
    requests_.emplace(request.order_id, request);
  }
}

bool PlainRecovery::withhold_report(const ClientReport& report) {
  if (report.type == ReportType::kExecuted && report.is_restated) {
    add_execution(report.order_id, report.quantity);
    return false;
  }
  if (report.is_restated) {
    answered_ids_.insert(report.order_id);
  }
  if (must_withhold(report)) {
    restated_count_ += report.is_restated ? 1 : 0;
    withheld_reports_.push_back(report);
    return true;
  }
  if (report.type == ReportType::kRejected || report.type == ReportType::kMassCanceled) {
    requests_.erase(report.order_id);
  }
  return false;
}

bool PlainRecovery::must_withhold(const ClientReport& report) {
  if (report.type == ReportType::kRejected) {
    // The request may be the resend of an order that is live or has executed.
    return report.order_id != OrderId{} && report.order_id <= get_max_resent_id();
  }
  // A restated open quantity reflects the order's executions, so it must follow them.
  // Live executions keep their order, because a cursor counts them.
  const bool is_execution = report.type == ReportType::kExecuted;
  if (report.executed_quantity > 0 || withheld_ids_.contains(report.original_order_id) ||
      (is_execution && has_withheld_execution_)) {
    withheld_ids_.insert(report.order_id);
  }
  const bool is_withheld = withheld_ids_.contains(report.order_id);
  has_withheld_execution_ = has_withheld_execution_ || (is_execution && is_withheld);
  return is_withheld;
}

void PlainRecovery::on_fenced(OrderId highest_order_id) {
  highest_order_id_ = highest_order_id;
  requests_.erase(requests_.upper_bound(highest_order_id), requests_.end());
  std::erase_if(withheld_reports_, [&](const ClientReport& report) {
    const bool is_reject = report.type == ReportType::kRejected;
    if (is_reject && report.order_id > highest_order_id) {
      due_reports_.push_back(report);
    }
    return is_reject;
  });
}

void PlainRecovery::finish_replay(bool is_complete, WallTime now) {
  is_finished_ = true;
  discard_rejects();  // on_fenced has released those that are not of resends.
  suspend_replay();
  if (!is_complete) {
    forgotten_order_id_ = OrderId{UINT32_MAX};
  }
  for (const auto& [order_id, request] : std::exchange(requests_, {})) {
    answer_resend(request, now);
  }
}

void PlainRecovery::discard_rejects() {
  std::erase_if(withheld_reports_,
                [](const ClientReport& report) { return report.type == ReportType::kRejected; });
}

void PlainRecovery::suspend_replay() {
  for (const ClientReport& report : std::exchange(withheld_reports_, {})) {
    due_reports_.push_back(report);
    if (report.type == ReportType::kRejected) {
      requests_.erase(report.order_id);
    }
  }
  withheld_ids_ = {};
  has_withheld_execution_ = false;
  restated_count_ = 0;
}

void PlainRecovery::on_day_start() {
  requests_.clear();
  if (highest_order_id_) {
    highest_order_id_ = OrderId{};
    answered_ids_ = {};
    executed_orders_.clear();
  }
}

void PlainRecovery::add_execution(OrderId order_id, Quantity quantity) {
  has_replayed_executions_ = true;
  if (order_id <= forgotten_order_id_) {
    return;
  }
  auto order = std::ranges::lower_bound(executed_orders_, order_id, {}, &ExecutedOrder::id);
  if (order == executed_orders_.end() || order->id != order_id) {
    order = executed_orders_.insert(order, {order_id});
  }
  order->quantity += quantity;
  if (executed_orders_.size() > kMaxEntryCount) {
    forgotten_order_id_ = executed_orders_.front().id;
    executed_orders_.pop_front();
  }
}

Quantity PlainRecovery::find_executed_quantity(OrderId order_id) const {
  const auto order = std::ranges::lower_bound(executed_orders_, order_id, {}, &ExecutedOrder::id);
  return order != executed_orders_.end() && order->id == order_id ? order->quantity : 0;
}

// A live order's answer was its restatement, and a filled order's was its executions.
void PlainRecovery::answer_resend(const ClientRequest& request, WallTime now) {
  if (request.order_id <= forgotten_order_id_ || !answered_ids_.insert(request.order_id).second) {
    return;
  }
  const Quantity own_quantity = find_executed_quantity(request.order_id);
  const Quantity chain_quantity = own_quantity + find_executed_quantity(request.original_order_id);
  if (own_quantity == 0) {
    due_reports_.push_back({.type = ReportType::kRejected,
                            .code = to_underlying(RejectReason::kInvalidOrderId),
                            .time = now,
                            .order_id = request.order_id,
                            .attributes = request.attributes});
  } else if (chain_quantity < request.quantity) {
    due_reports_.push_back({.type = ReportType::kCanceled,
                            .code = static_cast<std::uint16_t>(CancelReason::kSystem),
                            .time = now,
                            .order_id = request.order_id,
                            .quantity = request.quantity - chain_quantity});
  }
}

}  // namespace kestrel::gateway
