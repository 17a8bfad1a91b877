#pragma once

#include <memory>
#include <optional>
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

  /// Returns whether the claim is the caller's, or std::nullopt until the sequencer has decided.
  [[nodiscard]] std::optional<bool> poll_ownership();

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
