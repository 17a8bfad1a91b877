#include <boost/unordered/unordered_flat_map.hpp>

#include "admin/api/handlers.h"
#include "admin/queries/account_usage.h"
#include "core/decimal.h"

namespace kestrel::admin {
namespace {

constexpr std::uint32_t kDefaultTopCount = 20;

/// For ordering and display only. Without `reserved` it is a lower bound.
double compute_utilization(const AccountUsage& row) {
  const Money exposure = row.filled + row.reserved.value_or(Money{});
  return row.balance == Money{} ? 0 : static_cast<double>(exposure.units) / row.balance.units;
}

ApiResult<LedgerCopy> fetch_all_ledgers(Call& call) {
  return call.begin_read().and_then(
      [&](Sequence sequence) { return call.get_reader().fetch_all_ledgers(sequence); });
}

/// Asks each account's owner, and the engines for those that are not active there.
void add_reserved_amounts(Call& call, Sequence min_sequence, std::vector<AccountUsage>& rows) {
  std::map<GatewayId, AccountIds> account_ids;
  boost::unordered_flat_map<AccountId, AccountUsage*> rows_by_id;
  for (AccountUsage& row : rows) {
    if (row.ledger->owner != kNoGateway) {
      account_ids[row.ledger->owner].push_back(row.ledger->account_id);
      rows_by_id.emplace(row.ledger->account_id, &row);
    }
  }
  for (const GatewayView& view : call.get_reader().fetch_views(account_ids, min_sequence).views) {
    rows_by_id.at(view.exposure.account_id)->copy_view(view);
  }
  add_engine_totals(call, rows);
}

void truncate_rows(std::vector<AccountUsage>& rows, std::size_t limit, auto get_sort_key) {
  const std::size_t row_count = std::min(rows.size(), limit);
  std::ranges::partial_sort(rows, rows.begin() + row_count, {}, get_sort_key);
  rows.erase(rows.begin() + row_count, rows.end());
}

Json describe_rows(const std::vector<AccountUsage>& rows, const LedgerCopy& copy) {
  Json accounts = Json::array();
  for (const AccountUsage& row : rows) {
    accounts.push_back(
        {{"account_id", row.ledger->account_id},
         {"balance", format_money(row.balance)},
         {"reserved", row.reserved ? Json(format_money(*row.reserved)) : Json()},
         {"filled", format_money(row.filled)},
         {"used_percent",
          row.reserved ? Json(fmt::format("{:.2f}", 100 * compute_utilization(row))) : Json()},
         {"killed", row.ledger->is_kill_confirmed()},
         {"kill_pending", bool{row.ledger->is_kill_pending}},
         {"gateway", describe_gateway(row.ledger->owner)}});
  }
  return {
      {"account_count", copy.ledgers.size()},
      {"killed_count", std::ranges::count_if(copy.ledgers, &AccountLedger::is_kill_confirmed)},
      {"kill_pending_count", std::ranges::count_if(copy.ledgers, &AccountLedger::is_kill_pending)},
      {"accounts", std::move(accounts)}};
}

}  // namespace

ApiResult<Json> list_accounts(Call& call) {
  const auto copy = fetch_all_ledgers(call);
  KESTREL_RETURN_IF_ERROR(copy);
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
  return describe_rows(rows, *copy);
}

ApiResult<Json> list_top_accounts(Call& call) {
  const auto copy = fetch_all_ledgers(call);
  KESTREL_RETURN_IF_ERROR(copy);
  std::vector<AccountUsage> rows(copy->ledgers.begin(), copy->ledgers.end());
  add_reserved_amounts(call, copy->first_sequence, rows);
  truncate_rows(rows, call.find_value<std::uint32_t>("limit").value_or(kDefaultTopCount),
                [](const AccountUsage& row) {
                  return std::pair{-compute_utilization(row), row.ledger->account_id};
                });
  return describe_rows(rows, *copy);
}

}  // namespace kestrel::admin
