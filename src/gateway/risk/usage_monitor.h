#pragma once

#include <algorithm>
#include <utility>

#include "gateway/account/account_table.h"

namespace kestrel::gateway {

/// Counts the accounts that are near or above their balance, in the background.
class UsageMonitor {
 public:
  UsageMonitor(const AccountContext& context, const AccountTable& accounts)
      : context_{context},
        accounts_{accounts},
        near_gauge_{context.metrics.registry.add_gauge(
            "gateway_accounts_near_limit",
            "Accounts whose use has reached their firm's warning_percent")},
        above_gauge_{context.metrics.registry.add_gauge(
            "gateway_accounts_above_limit", "Accounts whose use exceeds a lowered balance")} {}

  /// Visits the share of the accounts that is due after `period`. A round takes kRoundDuration.
  void visit_accounts(Duration period) {
    const auto slots = accounts_.get_slots();
    const std::size_t end = std::min<std::size_t>(
        slots.size(), next_index_ + slots.size() * period / kRoundDuration + 1);
    for (; next_index_ < end; ++next_index_) {
      if (const Account* const account = slots[next_index_].get();
          account != nullptr && account->has_exact_exposure()) {
        count_account(*account);
      }
    }
    if (next_index_ == slots.size()) {
      next_index_ = 0;
      near_gauge_.set(std::exchange(near_count_, 0));
      above_gauge_.set(std::exchange(above_count_, 0));
    }
  }

 private:
  static constexpr Duration kRoundDuration = 2s;

  void count_account(const Account& account) {
    const AccountLedger& ledger = account.get_ledger();
    const Money use = ledger.balance - account.get_risk().get_available();
    const Firm& firm = context_.reference_data.get_risk_settings().get_firm(ledger.firm_id);
    near_count_ += firm.is_near_limit(use, ledger.balance) ? 1 : 0;
    above_count_ += use > ledger.balance ? 1 : 0;
  }

  const AccountContext& context_;
  const AccountTable& accounts_;
  Metric& near_gauge_;
  Metric& above_gauge_;
  std::size_t next_index_ = 0;
  std::uint64_t near_count_ = 0;  // Of this round.
  std::uint64_t above_count_ = 0;
};

}  // namespace kestrel::gateway
