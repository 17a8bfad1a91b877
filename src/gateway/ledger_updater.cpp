#include "gateway/ledger_updater.h"

#include <spdlog/spdlog.h>

#include "gateway/withdrawals.h"

namespace kestrel::gateway {
namespace {

/// Bounds the retries while the account services are down.
constexpr Duration kComparisonTimeout = 1s;

}  // namespace

LedgerUpdater::LedgerUpdater(GatewayContext& context, StreamSubscriber& stream,
                             Ownership& ownership)
    : context_{context},
      stream_{stream},
      ownership_{ownership},
      comparison_count_{context.node.metrics.add_counter(
          "gateway_reconciliations_total", "Ledgers compared with the account service")},
      mismatch_count_{context.node.metrics.add_counter(
          "gateway_ledger_mismatches_total", "Broken event chains and failed comparisons")} {}

void LedgerUpdater::on_ledger_loaded(const AccountLedger& ledger) {
  Account* const account = context_.accounts.find_current(ledger.account_id);
  KESTREL_ASSERT(account != nullptr, "the load of account {} was not canceled", ledger.account_id);
  if (!account->has_ledger) {
    ownership_.on_ledger_loaded(*account, ledger);
    return;
  }
  comparison_count_.add();
  if (ledger != account->ledger) {
    on_mismatch(*account, ledger.last_sequence);
  }
}

void LedgerUpdater::on_stream_reset() {
  for (const AccountId account_id : context_.accounts.get_current_ids()) {
    if (Account& account = *context_.accounts.find_current(account_id); account.has_ledger) {
      ownership_.reacquire_account(account);
    }
  }
}

void LedgerUpdater::reconcile_accounts(Duration period) {
  cancel_expired_comparisons();
  const MonotonicTime now = context_.now.monotonic;
  if (round_account_ids_.empty() && now >= next_round_time_) {
    const Duration interval = std::max(context_.config.reconcile_interval, period);
    next_round_time_ = now + interval;
    round_account_ids_ = context_.accounts.get_current_ids();
    batch_size_ = round_account_ids_.size() / (interval / period) + 1;
  }
  for (std::size_t count = 0; count < batch_size_ && !round_account_ids_.empty(); ++count) {
    const AccountId account_id = round_account_ids_.back();
    round_account_ids_.pop_back();
    if (is_active(account_id)) {
      stream_.try_load_ledger(account_id);
      comparison_deadlines_.emplace_back(now + kComparisonTimeout, account_id);
    }
  }
}

void LedgerUpdater::on_control_event(Account& account, const StreamEvent& event) {
  if (event.type == EventType::kEpochGranted || event.type == EventType::kAccountKilled) {
    ownership_.on_epoch_event(account, event);
  } else if (event.type == EventType::kWithdrawal) {
    Withdrawals::release_reservation(account, event.get_body<Transfer>().request_id);
  }
}

void LedgerUpdater::on_mismatch(Account& account, Sequence expected_sequence) {
  spdlog::error("ledger mismatch: account {} has last_sequence {}, expected {}",
                to_underlying(account.id), to_underlying(account.ledger.last_sequence),
                to_underlying(expected_sequence));
  mismatch_count_.add();
  account.ledger = {};
  ownership_.reacquire_account(account);
}

void LedgerUpdater::cancel_expired_comparisons() {
  while (!comparison_deadlines_.empty()) {
    const auto [deadline, account_id] = comparison_deadlines_.front();
    if (deadline > context_.now.monotonic) {
      return;
    }
    comparison_deadlines_.pop_front();
    if (is_active(account_id)) {  // Otherwise its load belongs to a takeover.
      stream_.cancel_ledger_load(account_id);
    }
  }
}

bool LedgerUpdater::is_active(AccountId account_id) const {
  const Account* const account = context_.accounts.find_current(account_id);
  return account != nullptr && account->state == AccountState::kActive;
}

}  // namespace kestrel::gateway
