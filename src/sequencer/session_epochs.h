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

  /// A count must follow it in the checkpoint.
  void save_state(CheckpointWriter& checkpoint) const {
    save_section_header(checkpoint, kSectionMarker, epochs_.size());
    for (const auto& [account_id, epoch] : epochs_) {
      save_fields(checkpoint, account_id, epoch);
    }
  }

  void load_state(Bytes& checkpoint) {
    epochs_.clear();
    const std::uint64_t epoch_count = load_section_header(checkpoint, kSectionMarker);
    while (epochs_.size() < epoch_count) {
      AccountId account_id{};
      Epoch epoch{};
      load_fields(checkpoint, account_id, epoch);
      epochs_.emplace(account_id, epoch);
    }
  }

 private:
  // Neither a count nor another section's marker has this value.
  static constexpr std::uint64_t kSectionMarker = UINT64_MAX - 0x800;

  std::map<AccountId, Epoch> epochs_;
};

}  // namespace kestrel
