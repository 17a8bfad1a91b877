#include "admin/actions/secret_claim.h"

namespace kestrel::admin {
namespace {

constexpr Duration kRetryInterval = 50ms;

}  // namespace

// No firm's name has a space. The key is the same for all firms, as the secret is.
SecretClaim::SecretClaim(const Call& call, std::string_view subject)
    : cluster_{call.get_cluster()},
      key_{make_request_key(call.get_value<std::string>("request_id"),
                            fmt::format("secret {}", subject))},
      request_{.operator_id = call.get_caller().id,
               .event = make_event(EventType::kLimitsChanged, kNoAccount,
                                   call.get_caller().token_hash)} {}

std::optional<bool> SecretClaim::poll_ownership() {
  const std::optional<AdminReply> reply = reply_ ? reply_->get_reply() : std::nullopt;
  if (reply && reply->status != RequestStatus::kUnavailable) {
    return reply->status == RequestStatus::kInvalidArgument ||
           reply->status == RequestStatus::kUnknownAccount;  // For the operator of a firm.
  }
  if (const MonotonicTime now = read_clocks().monotonic; (reply || !reply_) && now >= retry_time_) {
    reply_ = cluster_.submit_batch(key_, {&request_, 1}, {});
    retry_time_ = now + kRetryInterval;
  }
  return std::nullopt;
}

void remove_secrets(Json& result) {
  for (const char* key : {"password", "token"}) {
    if (result.contains(key)) {
      result[key] = nullptr;
    }
  }
  if (result.contains("created_logins")) {
    for (Json& login : result["created_logins"]) {
      login["password"] = nullptr;
    }
  }
}

}  // namespace kestrel::admin
