#pragma once

#include <memory>
#include <variant>
#include <vector>

#include "checker/account_checker.h"

namespace kestrel::history {

/// One account within one session. It drops resends, and reorders the reports for its
/// AccountChecker: first the whole restatement, then the live reports that were mixed with it.
/// A restatement that never finishes is void, because the next session repeats it.
class AccountSession {
 public:
  AccountSession(AccountChecker& account, std::uint32_t session_index);

  [[nodiscard]] AccountChecker& get_account() { return *account_; }

  template <typename Request>
  void on_request(const Request& request) {
    constexpr bool kIsEnter = std::is_same_v<Request, ouch::EnterOrder>;
    if constexpr (kIsEnter || std::is_same_v<Request, ouch::ReplaceOrder>) {
      // A displaced session's resend must not add an order again that has left the table.
      const bool is_displaced_resend = !kIsEnter && request.order_id <= highest_replace_id_ &&
                                       !recovery_ && !account_->is_view_session(session_index_);
      if (request.order_id > highest_used_id_ && !is_displaced_resend) {
        highest_replace_id_ =
            kIsEnter ? highest_replace_id_ : std::max(highest_replace_id_, request.order_id);
        // A replace does not always use up its id.
        highest_used_id_ = kIsEnter ? request.order_id : highest_used_id_;
        account_->on_request(session_index_, request);
        if (recovery_) [[unlikely]] {
          account_->mark_early_order(recovery_->early_order_ids.emplace_back(request.order_id));
        }
      } else if constexpr (!kIsEnter) {
        account_->on_resent_replace(session_index_, request);
      }
    } else if constexpr (std::is_same_v<Request, ouch::CancelOrder>) {
      account_->on_request(session_index_, request);
    }
  }
  void on_request(const ouch::MassCancel& request) { account_->on_mass_cancel(request); }
  void on_request(const ouch::ModifyOrder& request) {
    on_request(ouch::CancelOrder{request.order_id, request.quantity});
  }
  void on_request(const ouch::AccountQuery& request);

  void on_report(const auto& report) {
    if constexpr (requires { report.price; }) {
      const bool is_market_order =
          requires { report.post_only; } && ouch::is_market_price(report.price);
      if (report.quantity > kMaxQuantity ||
          (report.price > to_underlying(kMaxPrice) && !is_market_order)) {
        account_->get_state().add_violation(Promise::kProtocol, report.order_id,
                                            "reported quantity {} or price {} is out of range",
                                            report.quantity, report.price);
        return;
      }
    }
    if (recovery_) [[unlikely]] {
      buffer_report(report);
    } else {
      account_->on_report(session_index_, report);
    }
  }
  void on_report(const ouch::AccountQueryResponse& report);
  void on_report(const ouch::MassCancelResponse& /*report*/) {}
  /// Call it when the session ends.
  void unmark_early_orders();

 private:
  using LiveReport = std::variant<ouch::Accepted, ouch::Replaced, ouch::Canceled, ouch::Modified,
                                  ouch::Executed, ouch::BrokenTrade, ouch::Rejected, BalanceAnswer>;

  struct Recovery {
    Restatement restatement;
    std::vector<LiveReport> live_reports;
    std::vector<OrderId> early_order_ids;
    bool expects_end_marker = false;
  };

  void buffer_report(const LiveReport& report);
  void finish_recovery();

  AccountChecker* account_;
  std::uint32_t session_index_;
  OrderId highest_used_id_{};
  OrderId highest_replace_id_{};
  std::unique_ptr<Recovery> recovery_;  // Null once the restatement is complete.
};

}  // namespace kestrel::history
