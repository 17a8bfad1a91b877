#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "admin/api/call.h"
#include "admin/queries/account_fills.h"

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
  /// By how much the day's fills exceed `filled`, which saturates. See fetch_excess_filled.
  std::optional<MoneySum> excess_filled = 0;

  bool has_later_mode = false;  // The ledger's mode has changed, so `reserved` is unknown.

  /// What the owner enforces, if its view may lack a silent engine's cancels. Without a view, it is
  /// a lower bound from the engines that answer.
  std::optional<Money> unconfirmed_use;

  /// Returns the higher exposure. Without `reserved`, it serves only to rank and to warn: it is
  /// `unconfirmed_use`, or else a lower bound.
  [[nodiscard]] Money get_use() const {
    if (reserved) {
      return std::max(buy_exposure, sell_exposure);
    }
    return unconfirmed_use.value_or(ledger->is_net() ? Money{} : filled);
  }

  /// Returns the exact value of `exposure`, which is one of the two above, or of get_use().
  [[nodiscard]] std::optional<MoneySum> complete_exposure(Money exposure) const;
  [[nodiscard]] std::optional<MoneySum> compute_available() const;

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
/// As ClusterReader::fetch_gateway_lag. Before rule version 4, no lag is known. Requires
/// Call::begin_read.
[[nodiscard]] GatewayLag fetch_gateway_lag(Call& call, std::span<const GatewayId> gateway_ids);
/// Returns whether `view`, which was fetched after `lag`, has every engine's response that was
/// confirmed before that.
[[nodiscard]] bool is_view_current(Call& call, const GatewayView& view, const GatewayLag& lag);
/// Asks each account's owner, and the engines for those that are not active or current there.
void add_reserved_amounts(Call& call, Sequence min_sequence, std::span<AccountUsage> accounts);

/// Asks the engines about each of `accounts` whose `reserved` is still unknown. Requires
/// Call::begin_read, and ledgers that were fetched before this call.
void add_engine_totals(Call& call, std::span<AccountUsage> accounts);

}  // namespace kestrel::admin
