#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "core/account_index_map.h"
#include "core/flag.h"
#include "core/prefetch.h"
#include "core/reference_data.h"
#include "core/snapshot_vector.h"
#include "legacy/request_counter.h"
#include "wire/order_messages.h"

namespace kestrel {

/// What orders and executions use of an account at one engine. See FenceReply for the counters.
struct alignas(64) EngineAccount {
  void reserve_amount(bool is_buy, Money amount) {
    net_reserved += amount;
    side_counters[is_buy] += amount;
  }

  void release_amount(bool is_buy, Money amount) {
    net_reserved -= amount;
    side_counters[is_buy] -= amount;
  }

  void record_execution(bool is_buy, Money value, MatchNumber match_number) {
    side_counters[!is_buy] -= value;
    ++execution_count;
    last_match_number = match_number;
  }

  /// Reverses the net effect of an execution. `net_reserved` keeps it, as the ledger's `consumed`
  /// does.
  void record_break(bool is_buy, Money value, MatchNumber break_number) {
    side_counters[is_buy] -= value;
    record_execution(is_buy, Money{} - value, break_number);
  }

  /// Both require RuleVersion::kRelease041, which keeps the checksum in `superseded_requests`.
  void add_expiry_term(std::uint32_t term) { superseded_requests.count += term; }
  [[nodiscard]] std::uint32_t get_expiry_checksum() const { return superseded_requests.count; }

  AccountId account_id{};
  GatewayId owner = kNoGateway;  // The gateway that holds AccountControl::epoch.
  EpochTag epoch_tag;
  OrderId highest_order_id{};          // Of the trading day.
  RequestCounter superseded_requests;  // Unused by RuleVersion::kRelease040.
  MoneyCounter net_reserved;  // All that gateways reserved here, less all that was released.
  std::array<MoneyCounter, 2> side_counters;  // For sells, and for buys.
  std::uint64_t execution_count = 0;
  MatchNumber last_match_number{};
};
static_assert(sizeof(EngineAccount) == 64);

/// The rest of an account, which no order changes.
struct AccountControl {
  void set_refill_duration(std::uint32_t milliseconds, LogTime time) {
    refill_time_ms = std::max(
        1U, to_wrapping_milliseconds(time) + std::min(milliseconds, kMaxRefillMilliseconds));
  }
  [[nodiscard]] std::uint16_t get_refill_milliseconds(LogTime time) const {
    const std::uint32_t milliseconds = refill_time_ms - to_wrapping_milliseconds(time);
    return refill_time_ms != 0 && milliseconds <= kMaxRefillMilliseconds ? milliseconds : 0;
  }
  [[nodiscard]] static std::uint32_t to_wrapping_milliseconds(LogTime time) {
    return static_cast<std::uint32_t>(time.time_since_epoch() / 1ms);
  }

  static constexpr std::uint32_t kMaxRefillMilliseconds = 1000;

  Epoch epoch{};
  Sequence control_sequence{};                // Of the account's newest control.
  std::uint64_t earlier_execution_count = 0;  // Before this trading day.
  MoneyCounter carried_counter;
  Flag cancel_on_disconnect = false;
  Flag is_outside_set = false;  // This engine has left the account's set, and has no owner since.
  CompactRate refill_rate;
  std::uint32_t refill_time_ms = 0;  // See RateLimitUpdate. Log time, modulo 2^32; 0 for none.
};

/// The accounts of the genesis, followed by the others in the order of their first message.
class EngineAccountTable {
 public:
  explicit EngineAccountTable(std::span<const GenesisAccount> genesis_accounts) {
    for (const GenesisAccount& account : genesis_accounts) {
      accounts_[add_account(account.id)].highest_order_id = account.highest_order_id;
    }
  }

  /// `account_id` is new. Returns its index.
  AccountIndex add_account(AccountId account_id) {
    accounts_.push_back({.account_id = account_id});
    controls_.push_back({});
    return indexes_.add_account(account_id);
  }

  /// Returns kNoAccountIndex if the account is new.
  [[nodiscard]] AccountIndex find_index(AccountId account_id) const {
    return indexes_.find_index(account_id);
  }

  void prefetch_account(AccountIndex index) const { prefetch_line(&accounts_[index]); }

  EngineAccount& operator[](AccountIndex index) { return accounts_[index]; }
  AccountControl& get_control(AccountIndex index) { return controls_[index]; }
  // Unlike the two functions above, these never copy the account into a checkpoint.
  [[nodiscard]] const EngineAccount& read_account(AccountIndex index) const {
    return accounts_[index];
  }
  [[nodiscard]] const AccountControl& read_control(AccountIndex index) const {
    return controls_[index];
  }

  void set_fence(AccountIndex index, Epoch epoch, GatewayId owner, bool cancel_on_disconnect) {
    accounts_[index].owner = owner;
    accounts_[index].epoch_tag = epoch;
    controls_[index].epoch = epoch;
    controls_[index].cancel_on_disconnect = cancel_on_disconnect;
    if (owner != kNoGateway) {
      controls_[index].is_outside_set = false;
    }
  }

  /// The account has no resting order, so its buy counter is its executed buys less its sells.
  void start_day(AccountIndex index) {
    EngineAccount& account = accounts_[index];
    account.highest_order_id = {};
    controls_[index].earlier_execution_count = account.execution_count;
    controls_[index].carried_counter = account.side_counters[1];
  }

  [[nodiscard]] AccountIndex get_account_count() const {
    return static_cast<AccountIndex>(accounts_.size());
  }

  [[nodiscard]] std::size_t estimate_state_size() const {
    return accounts_.size() * (sizeof(EngineAccount) + sizeof(AccountControl));
  }

  void save_state(CheckpointWriter& checkpoint) const {
    save_fields(checkpoint, accounts_, controls_);
  }

  void load_state(Bytes& checkpoint) {
    load_fields(checkpoint, accounts_, controls_);
    indexes_ = {};
    for (AccountIndex index = 0; index < accounts_.size(); ++index) {
      indexes_.add_account(read_account(index).account_id);
    }
  }

 private:
  SnapshotVector<EngineAccount> accounts_;
  SnapshotVector<AccountControl> controls_;
  AccountIndexMap indexes_;
};

}  // namespace kestrel
