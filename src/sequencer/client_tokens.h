#pragma once

#include <map>

#include "core/ids.h"
#include "core/serialization.h"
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

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  struct Entry {
    std::uint64_t token = 0;
    Epoch prior_epoch{};
    GatewayId gateway_id = kNoGateway;  // Of the newest login.
  };

  std::map<AccountId, Entry> entries_;
};

}  // namespace kestrel
