#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "core/flag.h"
#include "core/prefetch.h"
#include "core/reference_data.h"
#include "wire/stream_event.h"

namespace kestrel {

inline constexpr std::size_t kMaxRestrictedInstruments = 32;
inline constexpr Money kMaxFilled{4 * kMaxBalance.units};

/// The state of one account that the trade stream determines. It is also the snapshot format.
/// The first 64 bytes hold what a trade report changes and what the gross check of an order reads.
struct AccountLedger {
  Money balance;
  Money filled;
  MoneyCounter consumed;
  Sequence last_sequence{};  // The newest event applied; 0 for none.
  AccountId account_id{};
  GatewayId owner = kNoGateway;
  Flag is_killed = false;
  std::uint8_t restricted_count = 0;
  AccountLimits limits;
  Epoch epoch{};  // Never zero for an account that exists.
  std::array<InstrumentId, kMaxRestrictedInstruments> restricted_instruments{};
  /// The buys less the sells that precede this day, counted from the generation's start.
  MoneyCounter carried_position;
  FirmId firm_id = kDefaultFirm;
  Flag is_kill_pending = false;    // `is_killed` is set, but an engine may still accept its orders.
  Flag is_killed_by_firm = false;  // Only its firm's operators have killed it.
  Flag is_closed = false;          // It stays killed, and takes no other action.
  std::uint8_t padding = 0;
  BreakCount break_count = 0;

  bool operator==(const AccountLedger&) const = default;

  /// Starts loading the fields that a trade report touches. They are adjacent, so that they
  /// usually share a cache line.
  void prefetch_fields() const {
    prefetch_line(&filled);
    prefetch_line(&owner);
  }

  [[nodiscard]] bool is_net() const { return limits.exposure_mode == ExposureMode::kNet; }
  /// Breaks can return `filled` to 0.
  [[nodiscard]] bool may_have_traded_today() const { return filled != Money{} || break_count != 0; }
  [[nodiscard]] bool is_kill_confirmed() const { return is_killed && !is_kill_pending; }

  [[nodiscard]] bool is_restricted(InstrumentId instrument_id) const {
    KESTREL_ASSERT(restricted_count <= restricted_instruments.size(), "restricted_count is {}",
                   restricted_count);
    const auto* end = restricted_instruments.begin() + restricted_count;
    return std::find(restricted_instruments.begin(), end, instrument_id) != end;
  }
};
static_assert(WireValue<AccountLedger> && offsetof(AccountLedger, epoch) == 64);

/// Returns whether no grant or kill of its generation precedes `epoch`.
[[nodiscard]] constexpr bool is_initial_epoch(Epoch epoch) {
  return to_underlying(epoch) % get_generation_base(1) == 1;
}

/// Returns the ledger before the account's first event. For an account that kAccountCreated is
/// about to create, only `account.id` is set.
[[nodiscard]] AccountLedger make_ledger(const GenesisAccount& account, std::uint8_t generation);

/// The part of apply_event for every event but a trade report.
void apply_control_event(AccountLedger& ledger, const StreamEvent& event);

/// Adds `report` to an account's `filled`. It saturates, because no limit bounds the `filled` of an
/// account in net mode.
inline void add_fill(Money& filled, const TradeReport& report) {
  filled = std::min(filled + compute_notional(report.price, report.quantity), kMaxFilled);
}

/// Returns `filled` + `change`, unless `filled` has saturated.
[[nodiscard]] inline Money add_saturating(Money filled, Money change) {
  return filled == kMaxFilled ? filled : std::min(filled + change, kMaxFilled);
}

/// Applies one of the account's events. Returns false, and changes nothing, unless `event` directly
/// follows `ledger.last_sequence` in the account's chain.
[[nodiscard]] inline bool apply_event(AccountLedger& ledger, const StreamEvent& event) {
  if (event.previous_sequence != ledger.last_sequence) [[unlikely]] {
    return false;
  }
  ledger.last_sequence = event.sequence;
  if (event.type != EventType::kTradeReport) [[unlikely]] {
    apply_control_event(ledger, event);
    return true;
  }
  const auto report = event.get_body<TradeReport>();
  ledger.consumed += compute_notional(report.reserve_price, report.quantity);
  add_fill(ledger.filled, report);
  return true;
}

}  // namespace kestrel
