#pragma once

#include <span>
#include <vector>

#include "checker/account_state.h"

namespace kestrel::history {

/// Counts balance rejects of orders that fitted.
///
/// A reject is checked at the stream sequence that it names, in request order: as if every earlier
/// request of the account had taken effect, with its executions at the trade price, and no later
/// one. Concurrent withdrawals and unsolicited cancels count in the gateway's favor.
class RefusalCheck {
 public:
  void on_balance_reject(AccountState& account, const Order& order, Sequence sequence);

  /// The request `cause_index` has changed the account's exposure by `amount`.
  void on_exposure_change(RequestIndex cause_index, const Exposure& amount) {
    for (Refusal& refusal : get_later_refusals(cause_index)) {
      refusal.exposure += amount;
    }
  }

  /// Like on_exposure_change, for a reduction, which may have overtaken a request that is held.
  void on_cancel(AccountState& account, RequestIndex cause_index, const Exposure& amount);

  /// The outcome of request `request_index` will never be known, so later rejects are not checked.
  void on_request_in_doubt(const AccountState& account, RequestIndex request_index);

  void on_withdrawal_request(Money amount);
  /// At `sequence`, the gateway had no withdrawal reserved.
  void on_withdrawals_settled(Sequence sequence);

  void finish_checks(AccountState& account);

 private:
  struct Refusal {
    OrderId order_id{};
    RequestIndex request_index = 0;
    Sequence sequence{};
    Sequence last_concurrent_sequence = kMaxSequence;  // Later withdrawals are not concurrent.
    Exposure exposure;
    Money required_amount;
    bool is_buy = false;
  };

  struct Cancel {
    RequestIndex request_index = 0;
    Exposure exposure_change;
  };

  [[nodiscard]] std::span<Refusal> get_later_refusals(RequestIndex request_index) {
    auto first = refusals_.end();
    while (first != refusals_.begin() && std::prev(first)->request_index > request_index) {
      --first;
    }
    return {first, refusals_.end()};
  }

  [[nodiscard]] Exposure sum_later_cancels(RequestIndex request_index) const;
  [[nodiscard]] Money compute_available_amount(const AccountState& account,
                                               const Refusal& refusal) const;
  void check_refusal(const AccountState& account, const Refusal& refusal) const;
  void prune_refusals(AccountState& account);

  std::vector<Refusal> refusals_;  // In request order.
  std::size_t prune_size_ = 0;
  std::vector<Cancel> cancels_;  // Answered, and perhaps later than an unanswered request.
  std::size_t cancel_prune_size_ = 0;
  WithdrawalSum requested_withdrawals_ = 0;
};

}  // namespace kestrel::history
