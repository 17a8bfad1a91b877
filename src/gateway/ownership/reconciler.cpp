#include "gateway/ownership/reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace kestrel::gateway {
namespace {

/// Bounds the retries while the account services are down.
constexpr Duration kComparisonTimeout = 1s;

bool is_active(const Account* account) {
  return account != nullptr && account->get_state() == AccountState::kActive;
}

}  // namespace

Reconciler::Reconciler(const AccountContext& context, const AccountTable& accounts,
                       StreamSubscriber& stream, Ownership& ownership)
    : context_{context},
      accounts_{accounts},
      stream_{stream},
      ownership_{ownership},
      comparison_count_{context.metrics.registry.add_counter(
          "gateway_reconciliations_total", "Ledgers compared with the account service")},
      mismatch_count_{context.metrics.registry.add_counter(
          "gateway_ledger_mismatches_total", "Broken event chains and failed comparisons")} {}

void Reconciler::start_comparisons(Duration period) {
  cancel_expired_comparisons();
  const MonotonicTime now = context_.now.monotonic;
  const Duration interval = std::max(context_.config.reconcile_interval, period);
  const auto slots = accounts_.get_slots();
  if (remaining_slot_count_ == 0 && now >= next_round_time_) {
    next_round_time_ = now + interval;
    remaining_slot_count_ = slots.size();
  }
  const std::size_t batch_size = slots.size() / (interval / period) + 1;
  for (std::size_t count = 0; count < batch_size && remaining_slot_count_ > 0; ++count) {
    if (const Account* const account = slots[--remaining_slot_count_].get(); is_active(account)) {
      stream_.try_load_ledger(account->get_id());
      comparison_deadlines_.emplace_back(now + kComparisonTimeout, account->get_id());
      if (const DayPositions* const positions = account->find_positions()) {
        positions->renew_subscription();
      }
    }
  }
}

void Reconciler::compare_ledger(Account& account, const AccountLedger& ledger) {
  comparison_count_.add();
  if (ledger != account.get_ledger()) {
    on_mismatch(account, ledger.last_sequence);
  }
}

void Reconciler::on_mismatch(Account& account, Sequence expected_sequence) {
  spdlog::error("ledger mismatch: account {} has last_sequence {}, expected {}",
                to_underlying(account.get_id()), to_underlying(account.get_ledger().last_sequence),
                to_underlying(expected_sequence));
  mismatch_count_.add();
  account.discard_ledger();
  ownership_.reacquire_account(account);
}

void Reconciler::cancel_expired_comparisons() {
  for (; !comparison_deadlines_.empty() &&
         comparison_deadlines_.front().first <= context_.now.monotonic;
       comparison_deadlines_.pop_front()) {
    const AccountId account_id = comparison_deadlines_.front().second;
    if (is_active(accounts_.find_current(account_id))) {  // Otherwise the load is a takeover's.
      stream_.cancel_ledger_load(account_id);
    }
  }
}

}  // namespace kestrel::gateway
