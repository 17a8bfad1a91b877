#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/completed_request.h"
#include "core/date.h"
#include "core/flag.h"
#include "core/ids.h"
#include "core/money.h"
#include "core/order.h"
#include "core/padded_text.h"
#include "core/rule_version.h"

namespace kestrel {

struct Instrument {
  Symbol symbol{};
  InstrumentId id{};
  EngineId engine_id{};
  Flag is_halted = false;
  Price tick_size{};
  Price lower_band{};          // Inclusive.
  Price upper_band{};          // Inclusive.
  Price highest_upper_band{};  // Of the trading day: no resting buy is priced above it.

  /// A delisted instrument keeps its id for the records, and has no bands.
  [[nodiscard]] bool is_delisted() const { return upper_band == Price{}; }

  bool operator==(const Instrument&) const = default;
};

/// How an account's orders and fills count against its balance.
enum class ExposureMode : std::uint8_t {
  kGross,  // Open orders plus the day's fills, of both sides.
  kNet,    // For each side: its open orders and fills, less the other side's fills.
};

/// Per-account settings that the gateway checks. A limit of 0 is disabled.
struct AccountLimits {
  Money max_order_notional;
  Quantity max_order_quantity = 0;
  std::uint32_t max_open_orders = 0;
  std::uint32_t max_messages_per_second = 0;
  SelfTradePrevention self_trade_prevention = SelfTradePrevention::kOff;
  ExposureMode exposure_mode = ExposureMode::kGross;
  std::array<std::uint8_t, 2> padding{};

  bool operator==(const AccountLimits&) const = default;
};

enum class FirmId : std::uint16_t {};  // Dense, from 0.
using FirmName = PaddedText<16>;

inline constexpr FirmId kDefaultFirm{0};

struct Firm {
  FirmName name = *pad_text<FirmName>("default");
  Money limit;  // Of the sum of its accounts' credit; 0 for none. See compute_credit.
  FirmId id = kDefaultFirm;
  Flag is_killed = false;
  Flag is_suspended = false;
  std::uint8_t warning_percent = 0;  // Of a balance or of `limit`. 0 selects the default.
  Flag is_kill_pending = false;      // Some engine has not confirmed the kill.
  Flag is_blocked_by_venue = false;  // The firm's own operators may not reinstate it.
  std::uint8_t padding = 0;

  bool operator==(const Firm&) const = default;

  /// Returns whether its accounts' Enters and Replaces are refused.
  [[nodiscard]] bool is_blocked() const { return is_killed || is_suspended; }
  [[nodiscard]] std::uint8_t get_warning_percent() const {
    constexpr std::uint8_t kDefaultWarningPercent = 80;
    return warning_percent == 0 ? kDefaultWarningPercent : warning_percent;
  }
  /// Returns whether `use` has reached the warning threshold of `maximum`.
  [[nodiscard]] bool is_near_limit(Money use, Money maximum) const {
    return use > Money{} && 100.0L * use.units >= 1.0L * get_warning_percent() * maximum.units;
  }
};

using PasswordHash = std::array<std::uint8_t, 32>;  // Keyed BLAKE2b.

struct Credential {
  Username username{};
  Flag is_enabled = true;
  Flag cancel_on_disconnect = false;
  PasswordHash password_hash{};

  bool operator==(const Credential&) const = default;
};

inline constexpr std::size_t kMaxAccountsPerLogin = 256;

struct Login {
  Credential credential;
  std::vector<AccountId>
      account_ids;  // Indexed by UserRefIdx. Several logins may share an account.
  FirmId firm_id = kDefaultFirm;
  /// With the username, it identifies the login across restores. A genesis before
  /// RuleVersion::kRelease041 does not store it.
  std::optional<std::uint8_t> creation_generation;

  /// Its username stays taken, because FIX adapters store messages by username.
  [[nodiscard]] bool is_deleted() const {
    return account_ids.empty() && !credential.is_enabled &&
           credential.password_hash == PasswordHash{};
  }
};

enum class MarketPhase : std::uint32_t {
  kOpen,
  kClosing,  // Engines are expiring orders; trades of the day may still follow.
  kClosed,   // Every trade of the day precedes this event.
};

struct MarketState {
  std::uint32_t day_number = 1;
  MarketPhase phase = MarketPhase::kOpen;
  CyclicHour unnamed_start_hour{};  // See AdminRequest::request_hour.
  std::uint8_t engine_count = 0;    // 0 leaves it unchanged, as in events of the first release.
  std::uint8_t padding = 0;
};

struct GenesisAccount {
  AccountId id{};
  Money balance;
  Money filled;  // Non-zero only when a new generation starts during a trading day.
  AccountLimits limits;
  bool is_killed = false;
  std::vector<InstrumentId> restricted_instruments;
  Money net_filled;  // The buys less the sells in `filled`.
  FirmId firm_id = kDefaultFirm;
  bool is_closed = false;
  bool is_killed_by_firm = false;  // Requires RuleVersion::kRelease041.
  OrderId highest_order_id{};      // That has executed today; see Genesis::has_order_ids.
};

/// An instrument's newest trade.
struct LastTrade {
  Price price{};                 // 0 for none.
  std::uint32_t day_number = 0;  // 0 for an unknown day before the current one.
};

/// The trade reports of one account at one engine, in an earlier generation.
struct ExecutionTotal {
  AccountId account_id{};
  std::uint8_t generation = 0;
  EngineId engine_id{};
  std::uint16_t padding = 0;
  std::uint64_t count = 0;   // Not 0.
  Sequence last_sequence{};  // Of the account's last event of any type in that generation.
  Epoch last_epoch{};        // The account's epoch after that event.
};

/// The type and body of a reference event of an earlier generation that still has an effect.
struct GenesisEvent {
  std::uint8_t type = 0;
  std::array<std::uint8_t, 7> padding{};
  std::array<std::byte, 40> body{};

  bool operator==(const GenesisEvent&) const = default;
};

/// The last login that took an account before a generation.
struct GenesisOwner {
  AccountId account_id{};
  std::uint32_t padding = 0;
  Sequence sequence{};    // At which it took effect.
  std::uint64_t run = 0;  // Of a numbered login; else 0.
};

/// The state before the first stream event of a generation. Every node starts from an equal copy.
struct Genesis {
  /// Returns whether `accounts` has the day's order ids. If not, only the trade journal has them.
  [[nodiscard]] bool has_order_ids() const {
    return rule_version >= RuleVersion::kRelease041 && !is_day_of_earlier_rules;
  }

  std::uint8_t generation = 0;
  std::vector<Instrument> instruments;  // Indexed by InstrumentId.
  std::vector<GenesisAccount> accounts;
  std::vector<Login> logins;
  MarketState market;
  std::vector<CompletedRequest> completed_requests;    // Of earlier generations.
  std::vector<std::uint64_t> expired_transfer_filter;  // Likewise; see RequestLog.
  std::vector<Firm> firms{Firm{}};                     // Indexed by FirmId.
  std::uint8_t engine_count = 2;                       // Until a market open raises it.
  /// The last valid sequence of each earlier generation whose journal is kept, ascending.
  std::vector<Sequence> previous_last_sequences;
  Sequence day_start_sequence{};  // Of this day's market open, if an earlier generation has it.
  WallTime day_start_time;  // Likewise; WallTime{} if unknown. Requires `first_counted_generation`.
  /// The sequencer counts executions in this generation and all later ones. Unset if a release
  /// without the counts wrote this genesis, so that its checkpoints keep their format.
  std::optional<std::uint8_t> first_counted_generation = 0;
  std::vector<ExecutionTotal> execution_totals;  // Ascending by generation, then by account.
  /// The earlier generations that have no valid event, but were not skipped: this genesis derives
  /// from theirs. Ascending. Has none that a release without `first_counted_generation` ended.
  std::vector<std::uint8_t> empty_ancestor_generations;
  /// The reference data that has no member here. Requires `first_counted_generation`.
  std::vector<GenesisEvent> reference_events;
  /// Active from the generation's first log entry. A version after kRelease040 requires
  /// `first_counted_generation`.
  RuleVersion rule_version = kCurrentRuleVersion;
  std::vector<LastTrade>
      last_trades;                   // Indexed by InstrumentId. Requires RuleVersion::kRelease041.
  std::vector<GenesisOwner> owners;  // Ascending by account. Requires RuleVersion::kRelease041.
  /// The day began before RuleVersion::kRelease041. Requires that version.
  Flag is_day_of_earlier_rules = false;
  /// Identifies the state that starts from this genesis, in every file format. 0 until written.
  std::uint64_t id = 0;
};

/// Returns whether `generation` is an earlier one from which `genesis` is not known to derive.
[[nodiscard]] inline bool is_skipped_generation(const Genesis& genesis, std::uint8_t generation) {
  return std::ranges::binary_search(genesis.previous_last_sequences,
                                    Sequence{get_generation_base(generation)}) &&
         !std::ranges::binary_search(genesis.empty_ancestor_generations, generation);
}

}  // namespace kestrel
