#pragma once

#include "sequencer/account_map.h"
#include "stream/account_ledger.h"

namespace kestrel {

/// The first epoch of each account's newest session. Its renewals, kills and withdrawals took every
/// later epoch. Logs of earlier releases leave it empty, and then it adds nothing to a checkpoint.
class SessionEpochs {
 public:
  void set_epoch(AccountId account_id, Epoch epoch) { epochs_[account_id] = epoch; }
  /// The newest session has no epoch, because it began during a kill.
  void erase_epoch(AccountId account_id) { epochs_.erase_value(account_id); }

  [[nodiscard]] bool has_epoch(AccountId account_id) const {
    return epochs_.find_value(account_id) != nullptr;
  }

  /// Returns true if the account has had `epoch`, and no other session since.
  [[nodiscard]] bool is_newest_session(const AccountLedger& ledger, Epoch epoch) const {
    const Epoch* const first_epoch = epochs_.find_value(ledger.account_id);
    return first_epoch != nullptr && *first_epoch <= epoch && epoch <= ledger.epoch;
  }

  [[nodiscard]] bool is_empty() const { return epochs_.is_empty(); }
  void save_state(CheckpointWriter& checkpoint) const { epochs_.save_entries(checkpoint); }
  void load_state(Bytes& checkpoint) { epochs_.load_entries(checkpoint); }

 private:
  AccountMap<Epoch> epochs_;
};

}  // namespace kestrel
