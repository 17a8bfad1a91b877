#pragma once

#include <set>

#include "simulation/ground_truth.h"

namespace kestrel::simulation {

__extension__ using CreditSum = __int128;

/// Checks each committed stream event against the model engines, and derives the true ledgers.
class StreamModel {
 public:
  explicit StreamModel(GroundTruth& truth) : truth_{truth}, checks_{truth.environment.checks} {}

  /// Takes each event once, in sequence order.
  void on_event(const StreamEvent& event);

 private:
  void on_reference_event(const StreamEvent& event);
  void on_risk_event(const StreamEvent& event);
  /// Returns a copy of the account's ledger, which holds from `event` on.
  static TrueLedger& append_ledger(TrueAccount& account, const StreamEvent& event);
  [[nodiscard]] CreditSum sum_credit(FirmId firm_id) const;
  /// Returns by how much `event` may raise the firm's credit regardless of its limit.
  [[nodiscard]] std::int64_t compute_break_allowance(const StreamEvent& event, FirmId firm_id);
  void check_firm_limits(const StreamEvent& event);
  void on_account_event(const StreamEvent& event, TrueAccount& account, TrueLedger& ledger);
  void on_trade_report(const StreamEvent& event, TrueLedger& ledger);
  void on_transfer(const StreamEvent& event, TrueLedger& ledger);
  void on_epoch_change(const StreamEvent& event, TrueAccount& account, TrueLedger& ledger);
  void check_kill_is_applied(const StreamEvent& event) const;
  void add_engines(const StreamEvent& event);
  void check_day_boundary();

  GroundTruth& truth_;
  const Checks& checks_;
  std::set<RequestId> transfer_ids_;
  std::optional<CreditMove> unfinished_move_;                // Its deposit is the next event.
  std::map<FirmId, CreditSum> firm_credits_;                 // After the last whole action.
  std::map<AccountId, std::int64_t> used_break_allowances_;  // Since the account's last break.
};

}  // namespace kestrel::simulation
