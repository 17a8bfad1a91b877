#pragma once

#include <span>
#include <vector>

#include "core/account_index_map.h"
#include "core/flag.h"
#include "core/prefetch.h"
#include "core/snapshot_vector.h"
#include "migrate/v1/reference_data.h"

namespace kestrel::v1 {

/// An account's fence and counters at one engine.
struct alignas(64) EngineAccount {
  AccountId account_id{};
  GatewayId owner = kNoGateway;  // The gateway that holds `epoch`.
  Flag cancel_on_disconnect = false;
  std::uint8_t padding = 0;
  Epoch epoch{};
  MoneyCounter net_reserved;  // All that gateways reserved here, less all that was released.
  std::uint64_t execution_count = 0;
  MatchNumber last_match_number{};
  OrderId highest_order_id{};
  std::array<std::uint32_t, 5> tail_padding{};
};

/// The accounts of the genesis, followed by the others in the order of their first message.
class EngineAccountTable {
 public:
  explicit EngineAccountTable(std::span<const GenesisAccount> genesis_accounts) {
    for (const GenesisAccount& account : genesis_accounts) {
      add_account(account.id);
    }
  }

  /// `account_id` is new. Returns its index.
  AccountIndex add_account(AccountId account_id) {
    accounts_.push_back({.account_id = account_id});
    return indexes_.add_account(account_id);
  }

  /// Returns kNoAccountIndex if the account is new.
  [[nodiscard]] AccountIndex find_index(AccountId account_id) const {
    return indexes_.find_index(account_id);
  }

  void prefetch_account(AccountIndex index) const { prefetch_line(&accounts_[index]); }

  EngineAccount& operator[](AccountIndex index) { return accounts_[index]; }
  /// Unlike operator[], it never copies the account into a checkpoint.
  [[nodiscard]] const EngineAccount& read_account(AccountIndex index) const {
    return accounts_[index];
  }

  [[nodiscard]] AccountIndex get_account_count() const {
    return static_cast<AccountIndex>(accounts_.size());
  }

  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, accounts_); }

  void load_state(Bytes& checkpoint) {
    load_field(checkpoint, accounts_);
    indexes_ = {};
    for (AccountIndex index = 0; index < accounts_.size(); ++index) {
      indexes_.add_account(accounts_[index].account_id);
    }
  }

 private:
  SnapshotVector<EngineAccount> accounts_;
  AccountIndexMap indexes_;
};

}  // namespace kestrel::v1
