#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "gateway/gateway_context.h"
#include "gateway/ownership.h"
#include "stream/client/stream_subscriber.h"

namespace kestrel::gateway {

/// Keeps the ledgers exact (P3): applies stream events along each account's chain, and compares the
/// results with the account service in the background. Any mismatch logs the account in again.
class LedgerUpdater {
 public:
  LedgerUpdater(GatewayContext& context, StreamSubscriber& stream, Ownership& ownership);

  void on_account_event(const StreamEvent& event) {
    Account* const account = context_.accounts.find_current(event.account_id);
    if (account == nullptr) {
      return;
    }
    if (account->has_ledger && !apply_event(account->ledger, event)) [[unlikely]] {
      on_mismatch(*account, event.previous_sequence);
    }
    if (event.type != EventType::kTradeReport) [[unlikely]] {
      on_control_event(*account, event);
    }
  }

  void on_ledger_loaded(const AccountLedger& ledger);
  void on_stream_reset();

  /// Spreads one comparison of each account over reconcile_interval. Call it every `period`.
  void reconcile_accounts(Duration period);

 private:
  void on_control_event(Account& account, const StreamEvent& event);
  void on_mismatch(Account& account, Sequence expected_sequence);
  void cancel_expired_comparisons();
  [[nodiscard]] bool is_active(AccountId account_id) const;

  GatewayContext& context_;
  StreamSubscriber& stream_;
  Ownership& ownership_;
  MonotonicTime next_round_time_;
  std::vector<AccountId> round_account_ids_;  // Not compared yet in this round.
  std::size_t batch_size_ = 0;
  std::deque<std::pair<MonotonicTime, AccountId>> comparison_deadlines_;
  Metric& comparison_count_;
  Metric& mismatch_count_;
};

}  // namespace kestrel::gateway
