#pragma once

#include <map>

#include "core/serialization.h"
#include "migrate/v1/account_ledger.h"

namespace kestrel::v1 {

/// The gateway whose session continues once a killed account is reinstated.
struct SuspendedOwner {
  Epoch granted_epoch{};  // The kill switch took every later epoch.
  GatewayId gateway_id = kNoGateway;
};

/// Has an entry from an account's kill to its next grant, while its ledger names no owner.
class SuspendedOwners {
 public:
  /// Call it before the kill changes `ledger`.
  void on_kill(const AccountLedger& ledger) {
    owners_.try_emplace(ledger.account_id, get_owner(ledger));
  }

  /// A login to a killed account gets no epoch, but still supersedes the earlier session.
  void on_login(const AccountLedger& ledger, GatewayId gateway_id) {
    owners_.insert_or_assign(ledger.account_id,
                             SuspendedOwner{get_owner(ledger).granted_epoch, gateway_id});
  }

  void on_grant(AccountId account_id) { owners_.erase(account_id); }

  /// Returns the epoch and owner of `ledger` itself if the account has no entry.
  [[nodiscard]] SuspendedOwner get_owner(const AccountLedger& ledger) const {
    const auto entry = owners_.find(ledger.account_id);
    return entry == owners_.end() ? SuspendedOwner{ledger.epoch, ledger.owner} : entry->second;
  }

  void save_state(CheckpointWriter& checkpoint) const {
    save_field(checkpoint, std::uint64_t{owners_.size()});
    for (const auto& [account_id, owner] : owners_) {
      save_fields(checkpoint, account_id, owner.granted_epoch, owner.gateway_id);
    }
  }

  void load_state(Bytes& checkpoint) {
    std::uint64_t owner_count = 0;
    load_field(checkpoint, owner_count);
    owners_.clear();
    while (owners_.size() < owner_count) {
      AccountId account_id{};
      SuspendedOwner owner;
      load_fields(checkpoint, account_id, owner.granted_epoch, owner.gateway_id);
      owners_.emplace(account_id, owner);
    }
  }

 private:
  std::map<AccountId, SuspendedOwner> owners_;
};

}  // namespace kestrel::v1
