#include "sequencer/client_tokens.h"

namespace kestrel {

Epoch ClientTokens::add_login(AccountId account_id, GatewayId gateway_id, std::uint64_t token,
                              Epoch previous_epoch) {
  if (token == 0) {
    entries_.erase_value(account_id);
    return previous_epoch;
  }
  Entry& entry = entries_[account_id];
  entry = {token, entry.token == token ? entry.prior_epoch : previous_epoch, gateway_id};
  return entry.prior_epoch;
}

// A withdrawal enters no order, and a gateway renews only its newest login's epoch. But a login
// during a kill takes no epoch, so an older session elsewhere can still regain the account.
void ClientTokens::on_grant(GatewayId gateway_id, const AcquireRequest& request) {
  const Entry* const entry = entries_.find_value(request.account_id);
  if (entry != nullptr && !request.is_sessionless &&
      (entry->gateway_id != gateway_id || request.expected_epoch == Epoch{})) {
    entries_.erase_value(request.account_id);
  }
}

}  // namespace kestrel
