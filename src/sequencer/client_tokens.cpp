#include "sequencer/client_tokens.h"

namespace kestrel {

Epoch ClientTokens::add_login(AccountId account_id, GatewayId gateway_id, std::uint64_t token,
                              Epoch previous_epoch) {
  if (token == 0) {
    entries_.erase(account_id);
    return previous_epoch;
  }
  Entry& entry = entries_[account_id];
  entry = {token, entry.token == token ? entry.prior_epoch : previous_epoch, gateway_id};
  return entry.prior_epoch;
}

// A withdrawal enters no order, and a gateway renews only its newest login's epoch. But a login
// during a kill takes no epoch, so an older session elsewhere can still regain the account.
void ClientTokens::on_grant(GatewayId gateway_id, const AcquireRequest& request) {
  const auto entry = entries_.find(request.account_id);
  if (entry != entries_.end() && !request.is_sessionless &&
      (entry->second.gateway_id != gateway_id || request.expected_epoch == Epoch{})) {
    entries_.erase(entry);
  }
}

void ClientTokens::save_state(CheckpointWriter& checkpoint) const {
  save_field(checkpoint, std::uint64_t{entries_.size()});
  for (const auto& [account_id, entry] : entries_) {
    save_fields(checkpoint, account_id, entry.token, entry.prior_epoch, entry.gateway_id);
  }
}

void ClientTokens::load_state(Bytes& checkpoint) {
  entries_.clear();
  std::uint64_t entry_count = 0;
  load_field(checkpoint, entry_count);
  while (entries_.size() < entry_count) {
    AccountId account_id{};
    Entry entry;
    load_fields(checkpoint, account_id, entry.token, entry.prior_epoch, entry.gateway_id);
    entries_.emplace(account_id, entry);
  }
}

}  // namespace kestrel
