#pragma once

#include "core/ids.h"
#include "sequencer/account_map.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

/// Records since when only the logins with one client token have had an account. A client cannot
/// count that itself, because a login may take an epoch although its answer is lost. Logs of
/// earlier releases leave it empty, and then it adds nothing to a checkpoint.
class ClientTokens {
 public:
  /// Records a login that has taken its account, whose epoch was `previous_epoch`. `token` is 0 for
  /// none. Returns the account's epoch before the first of the consecutive logins with `token`.
  Epoch add_login(AccountId account_id, GatewayId gateway_id, std::uint64_t token,
                  Epoch previous_epoch);
  /// Records the grant of an AcquireRequest, by which sessions renewed before 0.4.0.
  void on_grant(GatewayId gateway_id, const AcquireRequest& request);

  [[nodiscard]] bool is_empty() const { return entries_.is_empty(); }
  void save_state(CheckpointWriter& checkpoint) const {
    entries_.save_entries(checkpoint, kStoredSize);
  }
  void load_state(Bytes& checkpoint) { entries_.load_entries(checkpoint, kStoredSize); }

 private:
  struct Entry {
    std::uint64_t token = 0;
    Epoch prior_epoch{};
    GatewayId gateway_id = kNoGateway;  // Of the newest login.
  };

  static constexpr std::size_t kStoredSize = offsetof(Entry, gateway_id) + sizeof(GatewayId);

  AccountMap<Entry> entries_;
};

}  // namespace kestrel
