#include "admin/api/handlers.h"
#include "admin/event_json.h"
#include "admin/queries/account_usage.h"
#include "core/decimal.h"

namespace kestrel::admin {
namespace {

constexpr std::uint32_t kDefaultTopCount = 20;

/// For ordering and display only. Without `reserved` it is a lower bound. Any use exhausts a
/// balance of 0.
double compute_utilization(const AccountUsage& row) {
  if (row.balance == Money{}) {
    return row.get_use() > Money{} ? 1 : 0;
  }
  return static_cast<double>(row.get_use().units) / row.balance.units;
}

/// Requires fetch_all_ledgers, whose ledgers name no newer firm.
ApiResult<std::vector<Firm>> fetch_firms(Call& call, const LedgerCopy& copy) {
  std::vector<Firm> firms;
  KESTREL_RETURN_IF_ERROR(call.get_cluster().visit_reference_data(
      call.get_reader(), copy.last_sequence, [&](const ReferenceData& data) {
        firms.assign(data.get_risk_settings().get_firms().begin(),
                     data.get_risk_settings().get_firms().end());
      }));
  return firms;
}

void truncate_rows(std::vector<AccountUsage>& rows, std::size_t limit, auto get_sort_key) {
  const std::size_t row_count = std::min(rows.size(), limit);
  std::ranges::partial_sort(rows, rows.begin() + row_count, {}, get_sort_key);
  rows.erase(rows.begin() + row_count, rows.end());
}

Json describe_rows(Call& call, std::vector<AccountUsage>& rows, const LedgerCopy& copy,
                   std::span<const Firm> firms) {
  Json accounts = Json::array();
  for (AccountUsage& row : rows) {
    row.excess_filled =
        fetch_excess_filled(call, row.ledger->account_id, row.filled, copy.last_sequence);
    const Firm& firm = firms[to_underlying(row.ledger->firm_id)];
    accounts.push_back(
        {{"account_id", row.ledger->account_id},
         {"balance", format_money(row.balance)},
         {"reserved", row.reserved ? Json(format_money(*row.reserved)) : Json()},
         {"filled", describe_sum(add_excess(row.filled, row.excess_filled))},
         {"used_percent",
          row.reserved ? Json(fmt::format("{:.2f}", 100 * compute_utilization(row))) : Json()},
         {"killed", row.ledger->is_kill_confirmed()},
         {"kill_pending", bool{row.ledger->is_kill_pending}},
         {"gateway", describe_gateway(row.ledger->owner)},
         {"firm", trim_text(firm.name)},
         {"available", describe_sum(row.compute_available())},
         {"mode", get_mode_name(row.ledger->limits.exposure_mode)},
         {"warning", firm.is_near_limit(row.get_use(), row.balance)},
         {"firm_state", describe_firm(firm)["state"]}});
  }
  return {
      {"account_count", copy.ledgers.size()},
      {"killed_count", std::ranges::count_if(copy.ledgers, &AccountLedger::is_kill_confirmed)},
      {"kill_pending_count", std::ranges::count_if(copy.ledgers, &AccountLedger::is_kill_pending)},
      {"accounts", std::move(accounts)}};
}

}  // namespace

ApiResult<Json> list_accounts(Call& call) {
  const auto copy = fetch_open_ledgers(call);
  KESTREL_RETURN_IF_ERROR(copy);
  const auto firms = fetch_firms(call, *copy);
  KESTREL_RETURN_IF_ERROR(firms);
  std::vector<AccountUsage> rows(copy->ledgers.begin(), copy->ledgers.end());
  const auto after = call.find_value<AccountId>("after");
  const auto is_killed = call.find_value<bool>("killed");
  const auto is_kill_pending = call.find_value<bool>("kill_pending");
  std::erase_if(rows, [&](const AccountUsage& row) {
    return (after && row.ledger->account_id <= *after) ||
           (is_killed && row.ledger->is_kill_confirmed() != *is_killed) ||
           (is_kill_pending && row.ledger->is_kill_pending != *is_kill_pending);
  });
  truncate_rows(rows, call.find_value<std::uint32_t>("limit").value_or(UINT32_MAX),
                [](const AccountUsage& row) { return row.ledger->account_id; });
  add_reserved_amounts(call, copy->first_sequence, rows);
  std::ranges::for_each(rows, &AccountUsage::revert_to_ledger);
  return describe_rows(call, rows, *copy, *firms);
}

ApiResult<Json> list_top_accounts(Call& call) {
  const auto copy = fetch_open_ledgers(call);
  KESTREL_RETURN_IF_ERROR(copy);
  const auto firms = fetch_firms(call, *copy);
  KESTREL_RETURN_IF_ERROR(firms);
  std::vector<AccountUsage> rows(copy->ledgers.begin(), copy->ledgers.end());
  add_reserved_amounts(call, copy->first_sequence, rows);
  std::ranges::for_each(rows, &AccountUsage::revert_to_ledger);
  truncate_rows(rows, call.find_value<std::uint32_t>("limit").value_or(kDefaultTopCount),
                [](const AccountUsage& row) {
                  return std::pair{-compute_utilization(row), row.ledger->account_id};
                });
  return describe_rows(call, rows, *copy, *firms);
}

}  // namespace kestrel::admin
