#include <boost/unordered/unordered_flat_map.hpp>

#include "admin/call.h"
#include "admin/handlers.h"
#include "core/decimal.h"

namespace kestrel::admin {
namespace {

constexpr std::uint32_t kDefaultTopCount = 20;

struct AccountRow {
  const AccountLedger* ledger = nullptr;
  Money balance;
  Money filled;
  std::optional<Money> reserved;  // Known only while the account is active at a gateway.

  /// For ordering and display only.
  [[nodiscard]] double get_utilization() const {
    const Money exposure = filled + reserved.value_or(Money{});
    return balance == Money{} ? 0 : static_cast<double>(exposure.units) / balance.units;
  }
};

ApiResult<LedgerCopy> fetch_all_ledgers(Call& call) {
  return call.begin_read().and_then(
      [&](Sequence sequence) { return call.get_reader().fetch_all_ledgers(sequence); });
}

std::vector<AccountRow> make_rows(const LedgerCopy& copy) {
  std::vector<AccountRow> rows(copy.ledgers.size());
  std::ranges::transform(copy.ledgers, rows.begin(), [](const AccountLedger& ledger) {
    return AccountRow{&ledger, ledger.balance, ledger.filled};
  });
  return rows;
}

/// Takes all three amounts from the owner, so that they reflect one sequence.
void add_owner_views(ClusterReader& reader, Sequence min_sequence, std::vector<AccountRow>& rows) {
  std::map<GatewayId, AccountIds> account_ids;
  boost::unordered_flat_map<AccountId, AccountRow*> rows_by_id;
  for (AccountRow& row : rows) {
    if (row.ledger->owner != kNoGateway) {
      account_ids[row.ledger->owner].push_back(row.ledger->account_id);
      rows_by_id.emplace(row.ledger->account_id, &row);
    }
  }
  for (const GatewayView& view : reader.fetch_views(account_ids, min_sequence).views) {
    AccountRow& row = *rows_by_id.at(view.exposure.account_id);
    row = {row.ledger, view.exposure.balance, view.exposure.filled, view.exposure.reserved};
  }
}

void truncate_rows(std::vector<AccountRow>& rows, std::size_t limit, auto get_sort_key) {
  const std::size_t row_count = std::min(rows.size(), limit);
  std::ranges::partial_sort(rows, rows.begin() + row_count, {}, get_sort_key);
  rows.resize(row_count);
}

Json describe_rows(const std::vector<AccountRow>& rows, const LedgerCopy& copy) {
  Json accounts = Json::array();
  for (const AccountRow& row : rows) {
    accounts.push_back({{"account_id", row.ledger->account_id},
                        {"balance", format_money(row.balance)},
                        {"reserved", row.reserved ? Json(format_money(*row.reserved)) : Json()},
                        {"filled", format_money(row.filled)},
                        {"used_percent", fmt::format("{:.2f}", 100 * row.get_utilization())},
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
  std::vector<AccountRow> rows = make_rows(*copy);
  const auto after = call.find_value<AccountId>("after");
  const auto is_killed = call.find_value<bool>("killed");
  const auto is_kill_pending = call.find_value<bool>("kill_pending");
  std::erase_if(rows, [&](const AccountRow& row) {
    return (after && row.ledger->account_id <= *after) ||
           (is_killed && row.ledger->is_kill_confirmed() != *is_killed) ||
           (is_kill_pending && row.ledger->is_kill_pending != *is_kill_pending);
  });
  truncate_rows(rows, call.find_value<std::uint32_t>("limit").value_or(UINT32_MAX),
                [](const AccountRow& row) { return row.ledger->account_id; });
  add_owner_views(call.get_reader(), copy->first_sequence, rows);
  return describe_rows(rows, *copy);
}

ApiResult<Json> list_top_accounts(Call& call) {
  const auto copy = fetch_all_ledgers(call);
  KESTREL_RETURN_IF_ERROR(copy);
  std::vector<AccountRow> rows = make_rows(*copy);
  add_owner_views(call.get_reader(), copy->first_sequence, rows);
  truncate_rows(rows, call.find_value<std::uint32_t>("limit").value_or(kDefaultTopCount),
                [](const AccountRow& row) {
                  return std::pair{-row.get_utilization(), row.ledger->account_id};
                });
  return describe_rows(rows, *copy);
}

}  // namespace kestrel::admin
