#include "checker/account_session.h"

#include <utility>

namespace kestrel::history {

AccountSession::AccountSession(AccountChecker& account, std::uint32_t session_index)
    : account_{&account}, session_index_{session_index}, recovery_{std::make_unique<Recovery>()} {
  recovery_->restatement.session_index = session_index;
  recovery_->restatement.start_sequence = account.get_state().shard.stream_sequence;
}

void AccountSession::on_request(const ouch::AccountQuery& request) {
  if (recovery_ && (request.is_restated || request.execution_cursor)) {
    recovery_->expects_end_marker = true;
    recovery_->restatement.omits_breaks = !request.reports_breaks;
    recovery_->restatement.has_all_executions = request.execution_cursor.has_value();
  }
}

void AccountSession::on_report(const ouch::AccountQueryResponse& report) {
  if (recovery_ && report.execution_cursor) {
    Restatement& restatement = recovery_->restatement;
    restatement.has_all_executions &= !report.is_history_unavailable;
    restatement.next_order_id = report.next_order_id;
    restatement.day_number = report.trading_day;
    restatement.epoch = report.epoch;
    restatement.account_epoch = report.epoch ? report.epoch : report.account_epoch;
    restatement.has_early_orders = highest_used_id_ != OrderId{};
    highest_used_id_ = std::max(highest_used_id_, OrderId{to_underlying(report.next_order_id) - 1});
    finish_recovery();
  }
  if (report.balance && report.reserved && report.filled && report.stream_sequence) {
    on_report(BalanceAnswer{*report.stream_sequence,
                            report.epoch.value_or(Epoch{}),
                            {*report.balance, *report.filled},
                            *report.reserved,
                            report.buy_exposure,
                            report.sell_exposure});
  }
}

void AccountSession::buffer_report(const LiveReport& report) {
  const auto* accepted = std::get_if<ouch::Accepted>(&report);
  const auto* executed = std::get_if<ouch::Executed>(&report);
  const auto* broken = std::get_if<ouch::BrokenTrade>(&report);
  const auto* rejected = std::get_if<ouch::Rejected>(&report);
  if (accepted != nullptr && accepted->is_restated) {
    if (!recovery_->restatement.open_orders.emplace(accepted->order_id, *accepted).second) {
      account_->get_state().add_violation(Promise::kProtocol, accepted->order_id,
                                          "restated twice in one session");
    }
  } else if (executed != nullptr && executed->is_restated) {
    recovery_->restatement.executions.push_back(*executed);
  } else if (broken != nullptr && broken->is_restated) {
    recovery_->restatement.breaks.push_back(*broken);
  } else if (rejected != nullptr && rejected->reason != RejectReason::kInsufficientBalance) {
    account_->on_report(session_index_, *rejected);  // Does not depend on the view.
  } else {
    recovery_->live_reports.push_back(report);
    recovery_->restatement.has_live_cancels |= std::holds_alternative<ouch::Canceled>(report);
    // Without an end marker, a decision on the balance shows that every engine has restated.
    const bool is_decision = executed == nullptr && broken == nullptr &&
                             !std::holds_alternative<ouch::Canceled>(report) &&
                             !std::holds_alternative<ouch::Modified>(report);
    if (is_decision && !recovery_->expects_end_marker) {
      recovery_->restatement.next_order_id = OrderId{UINT32_MAX};
      finish_recovery();
    }
  }
}

void AccountSession::unmark_early_orders() {
  if (recovery_) {
    for (const OrderId order_id : std::exchange(recovery_->early_order_ids, {})) {
      account_->unmark_early_order(order_id);
    }
  }
}

void AccountSession::finish_recovery() {
  account_->on_restatement(recovery_->restatement);
  unmark_early_orders();
  const std::unique_ptr<Recovery> recovery = std::move(recovery_);
  for (const LiveReport& report : recovery->live_reports) {
    std::visit([this](const auto& message) { account_->on_report(session_index_, message); },
               report);
  }
  account_->restart_order_ids(recovery->restatement);
}

}  // namespace kestrel::history
