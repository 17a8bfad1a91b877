#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "admin/api/call.h"

namespace kestrel::admin {

/// How much of an account's balance is in use. The three amounts reflect one sequence.
struct AccountUsage {
  explicit AccountUsage(const AccountLedger& account_ledger)
      : ledger{&account_ledger}, balance{account_ledger.balance}, filled{account_ledger.filled} {}

  const AccountLedger* ledger;
  Money balance;
  Money filled;
  Sequence view_sequence{};       // 0 if the amounts reflect the ledger's sequence.
  std::optional<Money> reserved;  // Unknown if neither the owner nor every engine answers.
  std::optional<std::uint32_t> open_order_count;
  // What counts against the balance for each side. Valid with `reserved`.
  Money buy_exposure;
  Money sell_exposure;

  /// Returns the higher exposure or, without `reserved`, a lower bound of it.
  [[nodiscard]] Money get_use() const {
    if (reserved) {
      return std::max(buy_exposure, sell_exposure);
    }
    return ledger->is_net() ? Money{} : filled;
  }

  /// Ignores a view with a stream gap, which can be older than the ledger.
  void copy_view(const GatewayView& view);
  /// Gives `balance` and `filled` the ledger's sequence. A later trade then counts as reserved, and
  /// a use that the ledger cannot have becomes unknown.
  void revert_to_ledger();
};

[[nodiscard]] ApiResult<LedgerCopy> fetch_all_ledgers(Call& call);
/// Returns the ledgers of the argument "firm", or all without one.
[[nodiscard]] ApiResult<LedgerCopy> fetch_firm_ledgers(Call& call);
/// As fetch_firm_ledgers, without the closed accounts.
[[nodiscard]] ApiResult<LedgerCopy> fetch_open_ledgers(Call& call);
/// Returns the gateways whose views may lack an engine's response that was confirmed before this
/// call. Requires Call::begin_read.
[[nodiscard]] std::vector<GatewayId> list_lagging_gateways(Call& call,
                                                           std::span<const GatewayId> gateway_ids);
/// Asks each account's owner, and the engines for those that are not active or current there.
void add_reserved_amounts(Call& call, Sequence min_sequence, std::span<AccountUsage> accounts);

/// Asks the engines about each of `accounts` whose `reserved` is still unknown. Requires
/// Call::begin_read, and ledgers that were fetched before this call.
void add_engine_totals(Call& call, std::span<AccountUsage> accounts);

}  // namespace kestrel::admin
