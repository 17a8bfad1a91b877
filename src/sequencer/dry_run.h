#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>

#include "sequencer/import_validation.h"
#include "sequencer/risk_validation.h"

namespace kestrel {

/// Tries the requests of a batch in order, on a copy of only what they name.
class DryRun {
 public:
  using RefusalHandler = std::function<void(std::size_t request_index, RequestStatus)>;

  /// `source` must not change while this object is in use.
  explicit DryRun(const ExchangeState& source);
  DryRun(const DryRun&) = delete;
  DryRun& operator=(const DryRun&) = delete;

  /// Returns what the request at `index` would do after the earlier valid ones had applied.
  [[nodiscard]] tl::expected<ImportStep, RequestStatus> try_request(const AdminRequest& request,
                                                                    std::size_t index);

  /// After an import's last request, call it with `step_index` from 0 until it returns false. Each
  /// step checks one account, login or firm.
  [[nodiscard]] bool check_result(std::size_t step_index, const RefusalHandler& on_refusal);

 private:
  struct CreditChange {
    std::size_t request_index = 0;  // Of the last that has changed the balance, mode or firm.
    Money max_use;                  // The highest bound that a step would retain.
  };

  struct FirmCredit {
    CreditSum old_sum = 0;
    CreditSum increase = 0;
    std::optional<std::size_t> request_index;  // Of the first account that adds credit.
  };

  void add_old_credit(AccountIndex source_index);
  void add_credit_change(const AccountLedger& ledger);
  void check_login_firm(const Login& login, const RefusalHandler& on_refusal) const;
  [[nodiscard]] FirmId get_firm_id(AccountId account_id) const;

  const ExchangeState& source_;
  Genesis genesis_;
  ExchangeState copy_;
  boost::unordered_flat_map<AccountId, CreditChange> credit_changes_;
  boost::unordered_flat_map<AccountId, std::size_t> assignment_request_indexes_;
  std::vector<FirmCredit> firm_credits_;
  std::map<Username, Login>::const_iterator next_login_;  // Of `source_`.
};

}  // namespace kestrel
