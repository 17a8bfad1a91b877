#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/flag.h"
#include "core/ids.h"
#include "core/money.h"
#include "core/padded_text.h"
#include "migrate/v1/completed_request.h"
#include "migrate/v1/order.h"

namespace kestrel::v1 {

struct Instrument {
  Symbol symbol{};
  InstrumentId id{};
  EngineId engine_id{};
  Flag is_halted = false;
  Price tick_size{};
  Price lower_band{};          // Inclusive.
  Price upper_band{};          // Inclusive.
  Price highest_upper_band{};  // Of the trading day: no resting buy is priced above it.

  bool operator==(const Instrument&) const = default;
};

/// Per-account settings that the gateway checks. A limit of 0 is disabled.
struct AccountLimits {
  Money max_order_notional;
  Quantity max_order_quantity = 0;
  std::uint32_t max_open_orders = 0;
  std::uint32_t max_messages_per_second = 0;
  SelfTradePrevention self_trade_prevention = SelfTradePrevention::kOff;
  std::array<std::uint8_t, 3> padding{};

  bool operator==(const AccountLimits&) const = default;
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
};

enum class MarketPhase : std::uint32_t {
  kOpen,
  kClosing,  // Engines are expiring orders; trades of the day may still follow.
  kClosed,   // Every trade of the day precedes this event.
};

struct MarketState {
  std::uint32_t day_number = 1;
  MarketPhase phase = MarketPhase::kOpen;
};

struct GenesisAccount {
  AccountId id{};
  Money balance;
  Money filled;  // Non-zero only when a new generation starts during a trading day.
  AccountLimits limits;
  bool is_killed = false;
  std::vector<InstrumentId> restricted_instruments;
};

/// The state before the first stream event of a generation. Every node starts from an equal copy.
struct Genesis {
  std::uint8_t generation = 0;
  std::vector<Instrument> instruments;  // Indexed by InstrumentId.
  std::vector<GenesisAccount> accounts;
  std::vector<Login> logins;
  MarketState market;
  std::vector<CompletedRequest> completed_requests;    // Of earlier generations.
  std::vector<std::uint64_t> expired_transfer_filter;  // Likewise; see RequestLog.
};

}  // namespace kestrel::v1
