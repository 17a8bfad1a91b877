#pragma once

#include <map>

#include "core/serialization.h"
#include "stream/account_ledger.h"

namespace kestrel {

/// The first epoch of each account's newest session. Its renewals, kills and withdrawals took every
/// later epoch. Logs of earlier releases leave it empty, and then it adds nothing to a checkpoint.
class SessionEpochs {
 public:
  void set_epoch(AccountId account_id, Epoch epoch) { epochs_[account_id] = epoch; }
  /// The newest session has no epoch, because it began during a kill.
  void erase_epoch(AccountId account_id) { epochs_.erase(account_id); }

  [[nodiscard]] bool has_epoch(AccountId account_id) const { return epochs_.contains(account_id); }

  /// Returns true if the account has had `epoch`, and no other session since.
  [[nodiscard]] bool is_newest_session(const AccountLedger& ledger, Epoch epoch) const {
    const auto entry = epochs_.find(ledger.account_id);
    return entry != epochs_.end() && entry->second <= epoch && epoch <= ledger.epoch;
  }

  [[nodiscard]] bool is_empty() const { return epochs_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, epochs_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, epochs_); }

 private:
  std::map<AccountId, Epoch> epochs_;
};

}  // namespace kestrel
