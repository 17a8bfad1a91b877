#include <algorithm>

#include "admin/api/handlers.h"
#include "admin/queries/account_usage.h"
#include "core/decimal.h"

namespace kestrel::admin {
namespace {

struct FirmTotals {
  Firm firm;
  std::size_t account_count = 0;
  std::size_t warning_count = 0;       // Of the accounts that are near their balance.
  std::optional<MoneySum> credit = 0;  // Unknown while an account's is its maximum.
  std::optional<MoneySum> use = 0;
  Money warning_use;  // The sum of AccountUsage::get_use.
};

void add_amount(std::optional<MoneySum>& sum, std::optional<MoneySum> amount) {
  sum = sum && amount ? std::optional{*sum + *amount} : std::nullopt;
}

Json describe_totals(const FirmTotals& totals) {
  const Firm& firm = totals.firm;
  const bool has_limit = firm.limit != Money{};
  Json result = describe_firm(firm);
  result.update(
      Json{{"account_count", totals.account_count},
           {"credit", describe_sum(totals.credit)},
           {"available_credit",
            has_limit ? describe_sum(firm.limit.units - totals.credit.value_or(kMaxFilled.units))
                      : Json()},
           {"used", describe_sum(totals.use)},
           {"warning", has_limit && firm.is_near_limit(totals.warning_use, firm.limit)},
           {"account_warning_count", totals.warning_count}});
  return result;
}

/// Returns the totals of the firm `name`, or else of all.
ApiResult<std::vector<FirmTotals>> fetch_firm_totals(Call& call, std::optional<FirmName> name) {
  const auto copy = fetch_all_ledgers(call);
  KESTREL_RETURN_IF_ERROR(copy);
  std::vector<FirmTotals> totals;
  std::vector<AccountUsage> accounts;
  const auto is_excluded = [&](const FirmTotals& entry) {
    return name && entry.firm.name != *name;
  };
  const auto add_credits = [&](const ReferenceData& data) {
    const RiskSettings& settings = data.get_risk_settings();
    for (const Firm& firm : settings.get_firms()) {
      totals.push_back({firm});
    }
    for (const AccountLedger& ledger : copy->ledgers) {
      if (FirmTotals& entry = totals.at(to_underlying(ledger.firm_id)); !is_excluded(entry)) {
        entry.account_count += ledger.is_closed ? 0 : 1;
        const Money credit = settings.compute_credit(ledger.account_id, ledger.balance);
        add_amount(entry.credit,
                   credit < kMaxFilled ? std::optional<MoneySum>{credit.units} : std::nullopt);
        accounts.emplace_back(ledger);
      }
    }
  };
  KESTREL_RETURN_IF_ERROR(
      call.get_cluster().visit_reference_data(call.get_reader(), copy->last_sequence, add_credits));
  add_reserved_amounts(call, copy->first_sequence, accounts);
  for (AccountUsage& account : accounts) {
    FirmTotals& entry = totals[to_underlying(account.ledger->firm_id)];
    if (!account.ledger->is_net()) {
      account.excess_filled =
          fetch_excess_filled(call, account.ledger->account_id, account.filled,
                              std::max(account.view_sequence, copy->last_sequence));
    }
    add_amount(entry.use, account.complete_exposure(account.get_use()));
    entry.warning_use = std::min(entry.warning_use + account.get_use(), kMaxFilled);
    entry.warning_count += entry.firm.is_near_limit(account.get_use(), account.balance) ? 1 : 0;
  }
  std::erase_if(totals, is_excluded);
  if (name && totals.empty()) {
    return make_unknown_firm_error(*name);
  }
  return totals;
}

}  // namespace

ApiResult<Json> show_firm(Call& call) {
  const auto name = call.get_value<FirmName>("name");
  const auto totals = fetch_firm_totals(call, name);
  KESTREL_RETURN_IF_ERROR(totals);
  return describe_totals(totals->front());
}

ApiResult<Json> list_firms(Call& call) {
  const auto totals = fetch_firm_totals(call, call.find_value<FirmName>("firm"));
  KESTREL_RETURN_IF_ERROR(totals);
  Json firms = Json::array();
  std::ranges::transform(*totals, std::back_inserter(firms), describe_totals);
  return Json{{"firms", std::move(firms)}};
}

}  // namespace kestrel::admin
