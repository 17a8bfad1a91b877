#include "stream/held_credentials.h"

#include <algorithm>

#include "core/serialization.h"

namespace kestrel {

bool is_password_held(const Credential& credential, const ReferenceData& data,
                      const Genesis& genesis) {
  if (!data.get_trading_data().holds_credentials()) {
    return false;
  }
  // A derived genesis has its logins in the order of ReferenceData::get_logins.
  const auto login =
      std::ranges::lower_bound(genesis.logins, credential.username, {},
                               [](const Login& entry) { return entry.credential.username; });
  return login != genesis.logins.end() &&
         login->credential.password_hash == credential.password_hash;
}

bool is_token_held(const TokenHash& token_hash, const ReferenceData& data, const Genesis& genesis) {
  return data.get_trading_data().holds_credentials() &&
         std::ranges::any_of(genesis.reference_events, [&](const GenesisEvent& event) {
           return event.type == to_underlying(EventType::kOperatorChanged) &&
                  load_value<Operator>(event.body).token_hash == token_hash;
         });
}

}  // namespace kestrel
