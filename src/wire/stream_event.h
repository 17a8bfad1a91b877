#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "core/bytes.h"
#include "core/flag.h"
#include "core/reference_data.h"
#include "core/time.h"

namespace kestrel {

/// These values are stored. event_definitions.h defines each.
enum class EventType : std::uint8_t {
  // Events of one account.
  kTradeReport = 1,
  kEpochGranted,
  kAccountCreated,  // With the opening balance.
  kDeposit,
  kWithdrawal,
  kLimitsChanged,
  kSymbolRestricted,
  kAccountKilled,  // The sequencer holds the epoch itself.
  kAccountReinstated,
  kMassCancelOrdered,
  kFilledReset,    // Sets `filled` to zero for a new trading day.
  kKillConfirmed,  // Every engine has applied the kill.
  kLoginDisabled,  // Follows the kCredentialChanged, for each of the login's accounts.
  // Reference data: `account_id` is kNoAccount.
  kInstrumentChanged = 64,
  kCredentialChanged,
  kAccountBound,
  kMarketChanged,  // An open extends the body to MarketOpen.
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
  /// The executed total of the order's replace chain after this trade, if an earlier order of the
  /// chain has executed. Otherwise 0, also for a Replace without `reports_chain`.
  Quantity chain_quantity = 0;
};

struct EpochChange {
  Epoch epoch{};
  GatewayId previous_owner = kNoGateway;
  Flag is_confirmation_due = false;  // A kKillConfirmed will follow this kill.
  Flag is_sessionless = false;       // The grant is for a withdrawal, not for a login.
  std::array<std::uint8_t, 4> padding{};
};

struct MarketOpen {
  MarketState market;
  std::uint32_t padding = 0;
  WallTime time;  // Of the request's log entry. WallTime{} in the events of earlier releases.
};

struct FilledReset {
  MoneyCounter carried_position;  // The new AccountLedger::carried_position.
};

struct Transfer {
  RequestId request_id{};
  Money amount;
  std::uint64_t request_id_high = 0;  // See CompletedRequest.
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

struct RequestedEvent;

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
  operator RequestedEvent() const;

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

/// A StreamEvent without its sequences, which only the sequencer can assign.
struct RequestedEvent {
  AccountId account_id = kNoAccount;
  GatewayId owner = kNoGateway;  // Unused, but hashed.
  EventType type{};
  std::uint8_t padding = 0;
  decltype(StreamEvent::body) body{};

  operator StreamEvent() const { return {.account_id = account_id, .type = type, .body = body}; }

  template <WireValue Body>
  [[nodiscard]] Body get_body() const {
    return load_value<Body>(body);
  }
};

inline StreamEvent::operator RequestedEvent() const {
  return {.account_id = account_id, .type = type, .body = body};
}

/// Returns an event to which the sequencer has yet to assign sequences and an owner.
template <WireValue Body>
[[nodiscard]] StreamEvent make_event(EventType type, AccountId account_id, const Body& body) {
  StreamEvent event{.account_id = account_id, .type = type};
  event.set_body(body);
  return event;
}

}  // namespace kestrel
