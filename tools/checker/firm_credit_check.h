#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "checker/check_result.h"
#include "checker/checker_config.h"

namespace kestrel::history {

/// P1: no action raises the sum of a firm's credit above its limit. It needs every event since the
/// genesis, except the trade reports.
class FirmCreditCheck {
 public:
  explicit FirmCreditCheck(const CheckerConfig& config);

  void on_event(const StreamEvent& event, CheckResult& result);

 private:
  using CreditSum = __int128_t;

  struct Account {
    FirmId firm_id = kDefaultFirm;
    CreditSum balance = 0;
    Money next_balance;
    Money retained_credit;

    [[nodiscard]] CreditSum get_credit() const {
      return std::max<CreditSum>({balance, next_balance.units, retained_credit.units});
    }
  };

  struct FirmTotal {
    Money limit;
    CreditSum credit = 0;
  };

  /// A change of credit that belongs to the action of the next event.
  struct Change {
    Sequence sequence{};
    AccountId account_id = kNoAccount;
    CreditSum increase = 0;
  };

  /// Returns the account, and by how much `event` has raised the credit of its firm.
  Change apply_event(const StreamEvent& event);

  boost::unordered_flat_map<AccountId, Account> accounts_;
  std::map<FirmId, FirmTotal> firms_;
  Change previous_change_;
};

}  // namespace kestrel::history
