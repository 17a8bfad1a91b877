#pragma once

#include <span>
#include <vector>

#include "core/reference_data.h"
#include "sequencer/account_map.h"
#include "sequencer/earlier_runs.h"
#include "wire/login_messages.h"

namespace kestrel {

/// The last login that has taken each account. It decides a ConditionalLoginRequest from log
/// positions and the client's numbers alone, and reads no clock.
class LoginRecords {
 public:
  /// Returns kOk if `request` may take its account from the last login; else kStaleEpoch or
  /// kConflict.
  [[nodiscard]] RequestStatus check_login(const ConditionalLoginRequest& request) const;
  /// Records that `request` has taken its account. `sequence` is that of its grant; for a killed
  /// account, of the next event.
  void add_login(const ConditionalLoginRequest& request, Sequence sequence);
  /// Adds the account's last run to `earlier_runs`, unless it is that of `request`.
  void copy_displaced_run(const ConditionalLoginRequest& request, EarlierRuns& earlier_runs) const;
  /// Returns 0 if no login has taken the account.
  [[nodiscard]] LoginOrdinal get_last_ordinal(AccountId account_id) const;
  /// Returns the owners for the next genesis. An account without a login keeps its entry of
  /// `earlier_owners`, which are those of this generation's genesis.
  [[nodiscard]] std::vector<GenesisOwner> list_owners(
      std::span<const GenesisOwner> earlier_owners) const;

  [[nodiscard]] bool is_empty() const { return records_.is_empty(); }
  void save_state(CheckpointWriter& checkpoint) const { records_.save_entries(checkpoint); }
  void load_state(Bytes& checkpoint) { records_.load_entries(checkpoint); }

 private:
  struct Record {
    LoginOrdinal ordinal{};
    Sequence sequence{};
    std::uint64_t run = 0;
    std::uint64_t number = 0;
  };

  AccountMap<Record> records_;
};

}  // namespace kestrel
