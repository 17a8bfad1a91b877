#pragma once

#include <memory>
#include <string_view>

#include "admin/api/call.h"

namespace kestrel::admin {

/// Decides which token may get the passwords or the token that a request id derives: the first that
/// submits it. The claim is a request with the token's hash, under a key of its own, that the
/// sequencer refuses and stores. Another token's claim then conflicts with it.
class SecretClaim {
 public:
  /// `subject` is the username or operator name whose secret it is; it is empty for an import.
  SecretClaim(const Call& call, std::string_view subject);

  /// Returns whether the sequencer has decided the claim.
  [[nodiscard]] bool poll_decision();
  /// After the decision, returns whether the caller may get the secret of the action that has
  /// applied at `sequence`.
  [[nodiscard]] bool covers_action(Sequence sequence) const;

 private:
  ClusterAccess& cluster_;
  RequestKey key_;
  AdminRequest request_;
  std::shared_ptr<PendingReply> reply_;
  MonotonicTime retry_time_;
};

/// Sets each password and token in an action's `result` to null.
void remove_secrets(Json& result);

}  // namespace kestrel::admin
