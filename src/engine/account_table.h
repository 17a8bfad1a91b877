#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "core/snapshot_vector.h"
#include "engine/order_store.h"

namespace kestrel {

/// An account's fence and counters at one engine.
struct EngineAccount {
  AccountId account_id{};
  GatewayId owner = kNoGateway;  // The gateway that holds `epoch`.
  bool cancel_on_disconnect = false;
  std::uint8_t padding = 0;
  Epoch epoch{};
  MoneyCounter net_reserved;  // All that gateways reserved here, less all that was released.
  std::uint64_t execution_count = 0;
  MatchNumber last_match_number{};
  OrderId highest_order_id{};
  std::uint32_t tail_padding = 0;
};

/// The accounts that an engine has seen, in the order of their first message.
class EngineAccountTable {
 public:
  /// Adds the account if it is new.
  AccountIndex get_index(AccountId account_id) {
    const auto [entry, is_new] = indexes_.try_emplace(account_id, get_account_count());
    if (is_new) [[unlikely]] {
      accounts_.push_back({.account_id = account_id});
    }
    return entry->second;
  }

  [[nodiscard]] std::optional<AccountIndex> find_index(AccountId account_id) const {
    const auto entry = indexes_.find(account_id);
    return entry == indexes_.end() ? std::nullopt : std::optional{entry->second};
  }

  void prefetch_account(AccountIndex index) const {
    prefetch_line(&accounts_[index].account_id);
    prefetch_line(&accounts_[index].highest_order_id);
  }

  EngineAccount& operator[](AccountIndex index) { return accounts_[index]; }

  [[nodiscard]] AccountIndex get_account_count() const {
    return static_cast<AccountIndex>(accounts_.size());
  }

  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, accounts_); }

  void load_state(Bytes& checkpoint) {
    load_field(checkpoint, accounts_);
    indexes_.clear();
    for (AccountIndex index = 0; index < accounts_.size(); ++index) {
      indexes_.emplace(accounts_[index].account_id, index);
    }
  }

 private:
  SnapshotVector<EngineAccount> accounts_;
  boost::unordered_flat_map<AccountId, AccountIndex> indexes_;
};

}  // namespace kestrel
