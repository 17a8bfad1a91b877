#pragma once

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

  /// Ignores a view with a stream gap, which can be older than the ledger.
  void copy_view(const GatewayView& view);
};

/// Asks the engines about each of `accounts` whose `reserved` is still unknown. Requires
/// Call::begin_read, and ledgers that were fetched before this call.
void add_engine_totals(Call& call, std::span<AccountUsage> accounts);

}  // namespace kestrel::admin
