#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "core/bytes.h"
#include "core/flag.h"
#include "core/time.h"
#include "migrate/v1/reference_data.h"

namespace kestrel::v1 {

/// Each comment names the event's body.
enum class EventType : std::uint8_t {
  // Events of one account.
  kTradeReport = 1,    // TradeReport
  kEpochGranted,       // EpochChange
  kAccountCreated,     // Transfer: the opening balance.
  kDeposit,            // Transfer
  kWithdrawal,         // Transfer
  kLimitsChanged,      // AccountLimits
  kSymbolRestricted,   // SymbolRestriction
  kAccountKilled,      // EpochChange: the sequencer holds the epoch itself.
  kAccountReinstated,  // None.
  kMassCancelOrdered,  // MassCancelOrder
  kFilledReset,        // None. Sets `filled` to zero for a new trading day.
  // Reference data: `account_id` is kNoAccount.
  kInstrumentChanged = 64,  // Instrument
  kCredentialChanged,       // Credential
  kAccountBound,            // AccountBinding
  kMarketChanged,           // MarketState
};

struct TradeReport {
  MatchNumber match_number{};
  WallTime time;
  OrderId order_id{};
  Quantity quantity = 0;
  Price price{};
  Price reserve_price{};  // Of the order, at execution.
  InstrumentId instrument_id{};
  Side side{};
  Liquidity liquidity{};
  std::uint32_t padding = 0;
};

struct EpochChange {
  Epoch epoch{};
  GatewayId previous_owner = kNoGateway;
  std::array<std::uint8_t, 6> padding{};
};

struct Transfer {
  RequestId request_id{};
  Money amount;
};

struct SymbolRestriction {
  InstrumentId instrument_id{};
  Flag is_restricted = true;
  std::uint8_t padding = 0;
};

struct MassCancelOrder {
  InstrumentId instrument_id = kNoInstrument;  // kNoInstrument selects all.
};

/// Sets a login's account at `user_ref_index`, which is at most its current account count.
struct AccountBinding {
  Username username{};
  std::uint16_t user_ref_index = 0;
  AccountId account_id{};
};

/// One entry of the trade stream, as published and as journaled.
struct StreamEvent {
  Sequence sequence{};
  Sequence previous_sequence{};  // The account's previous event; 0 for none and reference data.
  AccountId account_id = kNoAccount;
  GatewayId owner = kNoGateway;  // Holder of the account's epoch after this event.
  EventType type{};
  std::uint8_t padding = 0;
  std::array<std::byte, 40> body{};

  bool operator==(const StreamEvent&) const = default;

  template <WireValue Body>
  [[nodiscard]] Body get_body() const {
    return load_value<Body>(body);
  }

  template <WireValue Body>
  void set_body(const Body& value) {
    static_assert(sizeof(Body) <= sizeof(body));
    std::memcpy(body.data(), &value, sizeof(Body));
  }
};
static_assert(WireValue<StreamEvent> && sizeof(StreamEvent) == 64);

/// Returns an event to which the sequencer has yet to assign sequences and an owner.
template <WireValue Body>
[[nodiscard]] StreamEvent make_event(EventType type, AccountId account_id, const Body& body) {
  StreamEvent event{.account_id = account_id, .type = type};
  event.set_body(body);
  return event;
}

using EventSpan = std::span<const StreamEvent>;

[[nodiscard]] inline bool is_transfer(const StreamEvent& event) {
  return event.type == EventType::kDeposit || event.type == EventType::kWithdrawal;
}

}  // namespace kestrel::v1
