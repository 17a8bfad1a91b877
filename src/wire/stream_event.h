#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "core/bytes.h"
#include "core/flag.h"
#include "core/reference_data.h"
#include "core/rule_version.h"
#include "core/time.h"

namespace kestrel {

/// These values are stored. event_definitions.h defines each.
enum class EventType : std::uint8_t {
  // Events of one account.
  kTradeReport = 1,
  kEpochGranted,
  kAccountCreated,  // With the opening balance. It extends the body to AccountOpening.
  kDeposit,
  kWithdrawal,  // That of a credit move extends the body to CreditMove.
  kLimitsChanged,
  kSymbolRestricted,
  kAccountKilled,  // The sequencer holds the epoch itself.
  kAccountReinstated,
  kMassCancelOrdered,
  kFilledReset,    // Sets `filled` to zero for a new trading day.
  kKillConfirmed,  // Every engine has applied the kill.
  kLoginDisabled,  // Follows the kCredentialChanged, for each of the login's accounts.
  kBalanceSet = 16,
  kExposureModeSet = 17,
  kFirmAssigned = 24,
  kSettingLinked = 25,
  kAccountClosed = 26,
  kTradeBroken = 32,
  // Reference data: `account_id` is kNoAccount.
  kInstrumentChanged = 64,
  kCredentialChanged,
  kAccountBound,
  kMarketChanged,  // An open extends the body to MarketOpen.
  kTradingAction = 76,
  kInstrumentStatus = 77,
  kTradingRulesChanged = 78,
  kPositionLimitSet = 84,
  kInstrumentLimitsSet = 85,
  kNextBalanceSet = 86,
  kFirmChanged = 88,
  kCreditRetained = 89,
  kOperatorChanged = 90,
  kAccountMoved = 92,  // Requires RuleVersion::kRelease041, as the next does.
  kMoveApplied = 93,
  kBreakOrdered = 104,  // Both kTradeBroken events follow once the engine has applied it.
  kLastPriceSet = 105,  // Precedes the kTradeBroken events. Requires RuleVersion::kRelease041.
  kEngineSetChanged = 108,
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
  Flag is_killed_by_firm = false;    // The new AccountLedger::is_killed_by_firm.
  std::array<std::uint8_t, 3> padding{};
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

struct AccountOpening {
  Transfer transfer;
  /// A request has the FirmName in these 16 bytes instead, or zeros for the default firm.
  FirmId firm_id = kDefaultFirm;
  std::array<std::uint8_t, 14> padding{};
};

struct AccountOpeningRequest {
  Transfer transfer;
  FirmName firm_name{};
};

/// The next event deposits the amount to `recipient_id`, if `has_recipient`.
struct CreditMove {
  Transfer transfer;
  AccountId recipient_id{};
  Flag has_recipient = false;
  std::array<std::uint8_t, 3> padding{};
};

struct BalanceChange {
  Money balance;
  Money difference;  // From the previous balance. The sequencer sets it.
};

struct FirmAssignment {
  FirmName firm_name{};
  FirmId firm_id = kDefaultFirm;  // The sequencer sets it.
};

/// Bounds, in shares, the day's position plus the open orders of one side.
struct PositionLimit {
  static constexpr std::uint32_t kUnlimited = UINT32_MAX;

  Symbol symbol{};  // All zeros select each instrument that has no limit of its own.
  AccountId account_id{};
  InstrumentId instrument_id = kNoInstrument;  // The sequencer sets it.
  std::uint16_t padding = 0;
  std::uint32_t max_long = kUnlimited;
  std::uint32_t max_short = kUnlimited;

  [[nodiscard]] bool is_removal() const {
    return max_long == kUnlimited && max_short == kUnlimited;
  }
};

/// Enters the next event, a reference event that changes a setting of one account, in that
/// account's chain, through which its history is read. It changes no ledger.
struct SettingLink {
  std::array<std::byte, 32> body{};  // The start of that event's body. The rest is zero.
  EventType type{};
  std::array<std::uint8_t, 7> padding{};
};

/// For the orders of every account. A limit of 0 is disabled.
struct InstrumentLimits {
  Symbol symbol{};
  InstrumentId instrument_id{};  // The sequencer sets it.
  std::uint16_t padding = 0;
  Quantity max_order_quantity = 0;
  Money max_order_notional;
};

/// For kNextBalanceSet, the balance that the next day starts with. For kCreditRetained, a bound of
/// the account's use, which can exceed a lowered balance.
struct AccountAmount {
  AccountId account_id{};
  Flag has_amount = true;  // False removes the account's amount.
  std::array<std::uint8_t, 3> padding{};
  Money amount;
};

/// The engines at which an account may trade, and so the only ones that its logins fence. A request
/// has only `account_id` and `next_engines`.
struct EngineSetChange {
  AccountId account_id{};
  Flag is_batched = false;  // A journal's tail applies it only with the rest of its import or open.
  std::array<std::uint8_t, 3> padding{};
  EngineMask engines = kAllEngines;
  EngineMask next_engines = kAllEngines;  // From the next market open. A subset of `engines`.
  /// The account's epoch when `engines` last changed. A gateway approves nothing more under it.
  Epoch void_epoch{};
};

enum class FirmAction : std::uint8_t {
  kCreate,
  kSetLimit,
  kSetWarning,
  kSuspend,
  kKill,
  kReinstate,
  kConfirmKill,  // Only in an event: every engine has applied the kill.
};

/// A request has the name, and the fields that `action` sets. An event has the whole firm.
struct FirmChange {
  Firm firm;
  FirmAction action{};
  Flag is_imported = false;  // A journal's tail applies it only with the rest of its import.
  std::array<std::uint8_t, 6> padding{};
};

/// Extends the body of kExposureModeSet.
struct ModeChange {
  ExposureMode mode{};
  Flag is_imported = false;  // As in FirmChange.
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
/// kNoAccount removes the last one.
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
  /// Of a trade report: kRelease041 if those or later rules sequenced it, and otherwise 0. It
  /// selects the journal's encoding, so that a file's bytes follow from its events alone.
  RuleVersion journal_version{};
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
