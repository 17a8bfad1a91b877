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
               .event = make_secret_claim(call.get_caller().token_hash)} {}

bool SecretClaim::poll_decision() {
  const std::optional<AdminReply> reply = reply_ ? reply_->get_reply() : std::nullopt;
  if (reply && reply->status != RequestStatus::kUnavailable) {
    return true;
  }
  if (const MonotonicTime now = read_clocks().monotonic; (reply || !reply_) && now >= retry_time_) {
    reply_ = cluster_.submit_batch(key_, {&request_, 1}, {});
    retry_time_ = now + kRetryInterval;
  }
  return false;
}

// A claim that follows its action is that of a repeat: the action is of release 0.4.0, or a
// recovery from the trade journal has kept it without its claim. Before rule version 4 a claim has
// no sequence, so only the second case is known.
bool SecretClaim::covers_action(Sequence sequence) const {
  const AdminReply reply = *reply_->get_reply();
  const bool is_own = reply.status == RequestStatus::kInvalidArgument ||
                      reply.status == RequestStatus::kUnknownAccount;  // For a firm's operator.
  return is_own && reply.sequence < sequence &&
         get_generation(sequence) == cluster_.get_genesis().generation;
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
