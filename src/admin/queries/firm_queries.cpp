#include <algorithm>

#include "admin/api/handlers.h"
#include "admin/queries/account_usage.h"
#include "core/decimal.h"

namespace kestrel::admin {
namespace {

struct FirmTotals {
  Firm firm;
  std::size_t account_count = 0;
  std::size_t warning_count = 0;  // Of the accounts that are near their balance.
  Money credit;
  Money use;
  bool is_use_known = true;
};

/// Without a limit, nothing bounds a firm's sums, so they saturate.
void add_amount(Money& sum, Money amount) { sum = std::min(sum + amount, kMaxFilled); }

Json describe_totals(const FirmTotals& totals) {
  const Firm& firm = totals.firm;
  const bool has_limit = firm.limit != Money{};
  Json result = describe_firm(firm);
  result.update(Json{
      {"account_count", totals.account_count},
      {"credit", describe_sum(totals.credit)},
      {"available_credit", has_limit ? Json(format_money(firm.limit - totals.credit)) : Json()},
      {"used", totals.is_use_known ? describe_sum(totals.use) : Json()},
      {"warning", has_limit && firm.is_near_limit(totals.use, firm.limit)},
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
        add_amount(entry.credit, settings.compute_credit(ledger.account_id, ledger.balance));
        accounts.emplace_back(ledger);
      }
    }
  };
  KESTREL_RETURN_IF_ERROR(
      call.get_cluster().visit_reference_data(call.get_reader(), copy->last_sequence, add_credits));
  add_reserved_amounts(call, copy->first_sequence, accounts);
  for (const AccountUsage& account : accounts) {
    FirmTotals& entry = totals[to_underlying(account.ledger->firm_id)];
    add_amount(entry.use, account.get_use());
    entry.is_use_known &= account.reserved.has_value();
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
